# systemd killed an agent that alone held a VM

**How it showed.** An independent check of Caravan as operators run it stopped the unit while a lent VM waited for a new process. The VM was lost (`field:unit-kills-a-waiting-agent`). It was known as K2.

**The cause.** The agent rightly refused to end, and the unit's stop timeout killed it.

**The fix.** The unit has no stop timeout. It came with [the refused work](refused-work.md).

**The test.** `test_the_unit_keeps_an_agent_alive_and_lets_it_write_where_it_is_told_to`.

**What it cost.** A stop or a shutdown waits for as long as that VM does.
