# The packaged unit made `store_file` read-only

**How it showed.** An independent check of Caravan as operators run it saw it once under systemd. It was known as K72.

**The cause.** The unit had `ProtectSystem=strict`.

**The fix.** It has `full`. It came with [the refused work](refused-work.md).

**The test.** `test_the_unit_keeps_an_agent_alive_and_lets_it_write_where_it_is_told_to`.

**What it cost.** The agent can write to any folder outside `/usr`, `/etc` and `/home` that its user owns.
