# A forged record made a host's agent exit

**How it showed.** An independent check of security wrote another host's record, and that host's agent ended or did not start. It was known as K36.

**The cause.** Unsigned records were believed.

**The fix.** A host reaches etcd only through [typed calls](host-calls.md), each of which a member checks against its certificate. It came with [the refused work](refused-work.md).

**The test.** `test_it_cannot_take_another_hosts_name_or_end_its_agent`.

**What it cost.** The registry's cost is in [cost-of-the-fixes.md](cost-of-the-fixes.md).
