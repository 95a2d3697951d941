# A roll that could service no host passed its dry run

**How it showed.** An independent check of Caravan as operators run it was told that such a roll would take "about 0 ms". Its errors recommended flags that a roll lacks. It was known as K17.

**The cause.** The verdict ignored the hosts that could not be serviced, and the texts were the drain's.

**The fix.** The dry run is refused, and its advice names whole commands. It came with [the refused work](refused-work.md).

**The test.** `test_a_roll_that_can_service_no_host_fails_its_dry_run_and_names_whole_commands`.

**What it cost.** Such a dry run now exits with code 3.
