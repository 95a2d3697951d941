# A viewer's page map ended an operator's dry run

**How it showed.** An independent check of roles ran `vm pagemap` as a viewer during a dry run of over 10 s, which was aborted.

**The cause.** A page map was refused for any VM in a migration, so it waited for dry runs as orders do, and ended one that dragged on.

**The fix.** A dry run lends no VM, so the page map is simply read during it. No call of a viewer's waits for a dry run any more.

**The tests.** `test_every_call.py` walks every method of the agent and of a member, and has `test_a_viewers_page_map_neither_waits_for_a_dry_run_nor_ends_it`.

**What it cost.** Nothing.
