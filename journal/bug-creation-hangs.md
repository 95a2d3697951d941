# `vm create` and `vm dump` waited for what would not come

An independent check of 0.1.0 found it.

**How it showed.** `vm create` waited for up to an hour for a process that was stopped as it started, and the host could not be drained. It waited as long if the host's disk hung as it saved the template. `vm dump` waited a minute for a VM in quarantine.

**The cause.** The waits had fixed limits, which were long enough for the largest work.

**The fix.** A creation fails once its VMs have written no page for 15 s. A dump or a clone does not wait for a quarantine, and waits 30 s for its turn.

An agent times each system call on a template's file, which has 30 s and the time of its bytes at 125 kB/s. While one is overdue, the metadata of its answer to `GetHost` names the template. A command that needs that template asks every 2 s, and then gives up. The host also refuses that template to hosts that it has no place for, where it used to call itself busy for good. We did not have the agent abandon the call on its disk, since a late rename could undo a later order.

Our first version had one limit of 20 s for a whole write, and one sign for the whole folder. An independent check showed that it failed a disk whose syncs took 4.5 s, and that one hung file ended the copies of other templates.

**Test.** `test_progress.py`, whose hung disk is also a slow one for another template, and `Revival.IsAdvisedAtOnceToWhoeverDumpsTheVm`.
