# After a restore, a host whose hook still ran took VMs

**Who found it.** An independent check of rolls.

**How it showed.** A snapshot from before a roll was restored during a hook. That host was then `ready`, a drain filled it, and the hook's reboot lost the VMs.

**The cause.** The host told the registry of its hook, but only the next roll looked at that.

**The fix.** The same write cordons the host, with that reason. It costs the operator an uncordon.

**The test.** `test_a_host_whose_hook_runs_is_cordoned_though_the_snapshot_has_no_roll`.
