# A revoked operator could stop a VM on a host that had been away

**How it showed.** An independent check of security signed a deletion after the revocation, and the host put the VM in quarantine on its return. It was known as K39.

**The cause.** The host could not tell when the order had been signed.

**The fix.** Members refuse the order when it is given, so hosts check no signatures. It came with [the refused work](refused-work.md).

**The test.** `test_an_operator_who_was_revoked_while_the_host_was_away_deletes_nothing`.

**What it cost.** The registry's cost is in [cost-of-the-fixes.md](cost-of-the-fixes.md).
