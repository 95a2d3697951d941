# After a host's address changed, its VMs were listed at the old one

**How it showed.** An independent check of Caravan as operators run it saw them listed as running there, with no note. It was known as K103.

**The cause.** Their addresses were never looked at again.

**The fix.** A VM [opens a second listener](networks.md#a-host-whose-address-changes) when its new agent asks. It came with [the refused work](refused-work.md).

**The test.** `test_vms_follow_their_host_to_its_new_address`.

**What it cost.** A VM that 0.1.0 started cannot, and gets its new address by a migration.
