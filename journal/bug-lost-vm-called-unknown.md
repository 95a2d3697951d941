# A VM that both hosts had lost was `unknown`

We knew of it at 411e67d.

**How it showed.** A destination lost two VMs before its word, and the source put its copies in quarantine. An operator discarded one, and that VM stayed `unknown` for as long as the other was in quarantine.

**The cause.** A VM was not called `lost` while an open migration had it at risk, and the other VM kept the record open.

**The fix.** The ending that the source records names the copies that have left its quarantine, and those no longer count. It costs nothing.

**The test.** `test_a_vm_that_both_hosts_have_lost_is_lost_beside_one_in_quarantine` in `test_second_copies.py`.

**The other way round.** A copy that left a *destination's* quarantine was in no such record, so its VM stayed `unknown` too. A destination with copies in quarantine now keeps their names in the new key `migrations/ID/kept`,
and a VM that its source denies and that is not named there is `lost`. It costs a write for each change of the quarantine. The test is `test_a_vm_whose_last_copy_has_left_a_destinations_quarantine_is_lost`.
