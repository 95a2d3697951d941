# A revival ran an out-of-date copy

**How it showed.** An independent tester of the operator's tools found it. A VM moved from `a` to `b` while `a` had no agent, took writes, and was at its commit to `c` when etcd was restored. Both `a` and `b` then had a copy in quarantine.
The guide said that either would do, and `vm revive --host a` ran the one without those writes. Also, if the VM's name had been given to a new VM, the command advised discarding the only copy of the old one.

**Cause.** The command knew another host's copy only by its name and its state.

**Fix.** Asked for one VM, an agent also gives its copy's uid and epoch, whether it is the VM itself or was made from it, and the migration that left it. A higher epoch is later, and within an epoch the VM itself is later than a copy of it, unless one commit has left both.
The command refuses a copy if another host has a later one that is alive, and advises a discard only of a copy that the same VM has superseded (`control/client/copies.h`).

**Tests.** `Copies.*`, `test_a_copy_is_not_revived_while_another_host_has_a_later_one` and `test_nobody_is_told_to_discard_a_copy_for_a_namesake`. The last two fail without the fix.

**Cost.** `VmList` has a new field, and a revival makes one more call. Two copies that cannot be ordered now take `--force`, as do any two of which one is with an agent of an earlier release. Whoever wants the earlier of two copies must discard the later first.
