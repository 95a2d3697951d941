# A VM that both hosts had lost was `unknown`

**How it showed.** A destination lost two VMs before its word, and the source put its copies in quarantine. An operator discarded one, and that VM stayed `unknown` for as long as the other was in quarantine.

**The cause.** A VM was not called `lost` while an open migration had it at risk, and the other VM kept the record open.

**The fix.** The ending that the source records names the copies that have left its quarantine, and those no longer count. It costs nothing.

**The test.** `test_a_vm_that_both_hosts_have_lost_is_lost_beside_one_in_quarantine` in `test_second_copies.py`.

A copy that leaves a *destination's* quarantine is in no such record, so its VM is still `unknown` until the migration's record closes. We know that from reading alone.
