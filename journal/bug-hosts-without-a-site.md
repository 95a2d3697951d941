# Hosts with no site were each other's neighbours

**How it showed.** An independent check of Caravan as operators run it found that no guide said so. It was known as K54.

**The cause.** Empty labels were equal.

**The fix.** They are neighbours only if no host has a site. It came with [the refused work](refused-work.md).

**The test.** `test_hosts_without_a_site_are_neighbours_only_if_no_host_has_one`.

**What it cost.** A partly labelled fleet must label the rest.
