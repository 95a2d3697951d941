# A `vm pause` that failed undid another command's pause

**How it showed.** An independent tester had `vm pause on-a on-b` wait for a frozen `on-b`, and ran `vm pause on-a` meanwhile, which succeeded. The first command then failed, and resumed `on-a`. It came with 37bd773.

**Cause.** The command put back the state that it had read at its start, by a plain order. Only the agent can know that another order has come since.

**Fix.** An order has an id, and the agent remembers each VM's latest orders. `UndoOrder` strikes one out, and leaves the VM as the others would have. So two pauses that both fail leave it running, in whichever order they are undone.

**Tests.** `Pause.IsUndoneAsIfItHadNeverBeenOrdered`, and `ClientTest.APauseThatOneHostFailsIsUndoneOnTheOthers`, whose scripted agent now answers the new call.

**Cost.** The API has a new call, and `PauseVms` and `ResumeVms` take a message with one more field, which is compatible on the wire. The event of an undoing has the action `undo`.
An older agent cannot undo an order, and nor can one that has restarted since. The error then names its VMs.

**A second bug.** An independent tester deleted `q` while `vm pause p q z` waited for `z`. The command failed, and left `p` paused, because an agent undoes an order for all of its VMs or for none.
If a host refuses, the command now asks it for each VM by itself, and its error names only those that were not put back. That costs a call and an event for each VM.
The test is `ClientTest.APauseIsUndoneThoughAnotherVmOfTheHostHasBecomeBusy`.
