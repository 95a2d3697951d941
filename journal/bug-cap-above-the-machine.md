# A cap of twice the machine's memory was accepted

**How it showed.** An independent check of Caravan as operators run it started such an agent, with no warning (`field:cap-above-the-machine`). It was known as K42.

**The cause.** The cap was compared with neither the machine nor the cgroup.

**The fix.** The agent [refuses or lowers it](cap-and-page-tables.md#the-cap). It came with [the refused work](refused-work.md).

**The test.** `test_a_cap_that_leaves_the_machine_nothing_is_refused`.

**What it cost.** Whoever wants such a cap must set `overcommit`.
