# The page, an event and a counter said that VMs in quarantine had moved

**How it showed.** A destination died between its list of arrivals and its word, and came back empty. The only copies were in quarantine on the source, and the command line said so.
But the page said "2 moved" with no warning, and `caravan_migrated_vms_total` counted both. There was no event until the copies had been revived, and it then said "2 of 2 VMs moved". An independent tester of the clients and metrics found it.

**Cause.** All three took `committed_vms` for the VMs that had moved, though `quarantined_vms`, `resolved_vms` and `missing_vms` are among them. The event was noted only when the agent had nothing left to settle.

**Fix.** The counter and the event leave those VMs out (`with_only_arrived`), and the event names them in its `error`. It is noted as soon as the copies are in quarantine. The page gives the warnings that the command line gives, and each VM's true fate.

**Test.** `test_vms_in_quarantine_are_nowhere_said_to_have_moved`.

**Cost.** Such a migration has a second event if the destination confirms its VMs after all, or if the source's agent restarts while the copies wait.
