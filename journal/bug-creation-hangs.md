# `vm create` and `vm dump` waited for what would not come

An independent check of 0.1.0 found it.

**How it showed.** `vm create` waited for up to an hour for a process that was stopped as it started, and the host could not be drained. It waited as long if the host's disk hung as it saved the template. `vm dump` waited a minute for a VM in quarantine.

**The cause.** The waits had fixed limits, which were long enough for the largest work.

**The fix.** A creation fails once its VMs have written no page for 15 s. A dump or a clone does not wait for a quarantine, and waits 30 s for its turn.

An agent times each call on its folder of templates, which has 20 s and the time of its bytes at 10 MB/s. While one is overdue, the metadata of its answer to `GetHost` says so. A command that makes VMs or templates asks every 2 s, and then gives up. Such a host also refuses other hosts that it has no place for, where it used to call itself busy for good. We did not have the agent abandon the call on its disk, since a late rename could undo a later order.

**Test.** `test_progress.py` and `Revival.IsAdvisedAtOnceToWhoeverDumpsTheVm`.
