# A roll exited 0 after its refill had left VMs in quarantine

An independent check of rolls found this in the [reworked refill](bug-roll-trusts-its-notes.md). It was in no release.

**How it showed.** The host that was being refilled rebooted between its list of arrivals and its word. The only copies
of three VMs were in quarantine on the other host, and the roll ended as done with no note.

**The cause.** The commit had given the VMs to the new host, so no host was mixed any more. The refill's retry found
nothing to do, and dropped the first error. Even without a retry, the roll counted a failed refill only while its mix was left.

**The fix.** Where VMs are recorded says nothing of whether they run. A refill whose migration leaves VMs missing, in
quarantine or unsettled is not tried again, and fails its host, as such a migration does in a cancel.

**The tests** are `test_a_refill_that_leaves_vms_in_quarantine_fails_its_host` and
`RollTest.FailsTheHostWhoseRefillHasPartedTheVmsButHarmedThem`.

**The cost.** An operator must accept that host, even if an unsettled migration later ends well.
