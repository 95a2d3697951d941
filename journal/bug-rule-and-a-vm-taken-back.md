# A VM that was taken back broke an `--apart` rule

**How it showed.** An independent tester of the operator's tools crashed a destination just after its commit, and moved another VM of the same rule to the source. The source then took its VM back, and ran both.

**Cause.** Once the commit was written, the VM counted only at its destination.

**Fix.** It also counts at its source while the migration is open, until the destination has said that it runs it, or the source has given up its copy.

**Test.** `RuleStore.AVmCountsAtItsSourceUntilItsDestinationHasTakenItOver`.

**Cost.** While a migration is unconfirmed, its source takes no other VM of those rules. With rules, a check of a host that is sending VMs makes a few more reads.
