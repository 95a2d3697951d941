# A host that was deleted in mid-migration came back with its VMs

`host delete --force` [records the VMs of an open migration on the silent peer](bug-host-deletion-ends-copies.md), which may have the only copies. An independent check deleted hosts at each step of a commit, and brought them back.

**How it showed.** The deleted source returned, and rightly ran the VMs. If the peer was back first, they were listed as `lost` on the peer for good, while they served.
If they had been deleted meanwhile, their tombstones were with the peer alone, so the source recorded them again.

**Cause.** The record on the peer was only a guess, and looked like that of a commit.

**Fix.** The deletion leaves a signed *bequest* among the deleted host's keys. A host that runs the very copy which the bequest names replaces the guess with its own record.
If the VM has no record any more, it puts the copy in quarantine. A bequest ends nothing, so a forger who replays one can at most stop that copy.

**Tests.** `test_deleted_host_returns.py`. Both of its tests failed before the fix.

**Cost.** There is one new key for each such VM, which stays unless the host comes back and takes the VM. The copy of a deleted VM serves until the agent's first look at etcd, and needs `vm discard`.
