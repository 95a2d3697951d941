# A destination with 1,024 templates lost arriving VMs' sharing

**How it showed.** An independent check under stress drained to such a host, and the sharing was gone for good with no word (`stress:a_full_template_index_unshares_for_good`). It was known as K41.

**The cause.** Frames that found no slot in the index were left out of it.

**The fix.** [The index grows](cap-and-page-tables.md#the-index-of-templates) to 16,384, and beyond that the group is refused. It came with [the refused work](refused-work.md).

**The test.** `TemplateIndex.TheLedgerKeepsItsSizeUpToAThousandTemplatesAndTheNextAgentFindsMore`.

**What it cost.** Nothing that we know of. It was not timed.
