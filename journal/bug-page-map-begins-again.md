# `vm pagemap` printed a part of the map twice

**How it showed.** An independent tester of the clients found it. Beside a dry run, `vm pagemap` printed 1,589,248 entries for a VM of 1,048,576 pages, and exited with 0.

**The cause.** A call that a dry run is in the way of is tried again. This one had sent a part of its answer, and began again from the first page.

**The fix.** The next try leaves out what has been sent.

**The test.** `test_a_dry_run_does_not_make_a_page_map_begin_again` fails without it.

**What it cost.** Nothing.
