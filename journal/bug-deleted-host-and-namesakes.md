# Deleting a host misjudged VMs that share a name

**Who found it.** An independent check of restores.

**How it showed.** After a restore two VMs ran under one name. Deleting the host of the unrecorded one called it a spare copy, and it ran on when the host returned.
And a deleted host's copy was listed for good as a second VM beside any later one of that name, which `vm delete` then refused.

**The cause.** The deletion looked copies up by name. The listing read the registry's findings itself, past the reader that leaves deleted hosts out.

**The fix.** Both go by `is_namesake`, and the listing uses that reader. Such a copy, like any whose VM has no record, is among the lost VMs, and gets a tombstone in the write that deletes its host.

**What it cost.** One more read for each copy that the host has reported.

**The test.** `test_deleting_the_host_of_the_unrecorded_one_gives_that_vm_up`.
