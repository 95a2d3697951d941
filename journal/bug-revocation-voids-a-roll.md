# Revoking a roll's last writer made the roll forged

**How it showed.** An independent check of security published a revocation after an outage, and the roll could then only be cancelled. It was known as K55.

**The cause.** Nobody could tell when the roll had been signed.

**The fix.** Members check the writer at the write, so rolls are not signed. It came with [the refused work](refused-work.md).

**The test.** `test_a_revocation_that_is_repeated_after_an_outage_upholds_a_roll`.

**What it cost.** The registry's cost is in [cost-of-the-fixes.md](cost-of-the-fixes.md).
