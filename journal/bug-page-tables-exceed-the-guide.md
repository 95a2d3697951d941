# The kernel's page tables took 8% beyond the frames

**How it showed.** An independent check of Caravan as operators run it measured that where the guide allowed 1% (`field:page-tables-exceed-the-guide`). It was known as K43.

**The cause.** The frames that VMs split were interleaved.

**The fix.** Each VM takes them from [extents of its own](cap-and-page-tables.md#extents). It came with [the refused work](refused-work.md).

**The test.** `test_vms_that_split_pages_side_by_side_need_few_of_the_kernels_page_tables`.

**What it cost.** Nothing that we know of. It was not timed.
