# A revival that failed stopped the running VM

**How it showed.** An independent check cut a host off from the registry just as its revival was recorded. The command failed. The other host came back, its word freed the revived copy, and the record stopped its own (`failed-revival-stops-the-running-vm`).

**The cause.** The agent took silence for a refusal, and put the copy back in quarantine.

**The fix.** The copy stays reserved for the revival until the registry says whether that is on record, and runs if it is. The error says so. Meanwhile the VM is `unknown`, and no other copy is revived without `--force`.

**The tests.** `Revival.WhoseReplyIsLostIsFinishedOnceEtcdAnswers` and the next, and `test_a_vm_is_unknown_until_its_host_has_heard_that_it_is_revived` and the next.

**What it cost.** Until its host reaches the registry, that copy can be neither discarded nor revived again.

**What is left.** An agent that dies in that time forgets the revival, so the command has to be repeated, as its error advises.
