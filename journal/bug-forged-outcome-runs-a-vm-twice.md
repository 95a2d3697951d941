# A third host could decide a migration, and so run a VM twice

**How it showed.** An independent check of security wrote a migration's outcome with the certificate of a host that had no part in it. Both ends then ran the VM. It was known as K3.

**The cause.** Every host could write every migration's keys.

**The fix.** A host reaches etcd only through [typed calls](host-calls.md), each of which a member checks against its certificate. It came with [the refused work](refused-work.md).

**The test.** `test_it_has_no_say_in_a_commit_and_so_ends_no_last_copy`.

**What it cost.** The registry's cost is in [cost-of-the-fixes.md](cost-of-the-fixes.md).
