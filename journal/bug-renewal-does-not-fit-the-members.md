# A renewal did not fit the members that were there before a new one

**Who found it.** An independent check of the guides.

**How it showed.** A member was replaced at a new address, for which the members' certificate was issued again. The next renewal was copied to all three, and two of them could then neither restart nor make a new connection to their peers.

**The cause.** The second issue made a new key, which only the new member got.

**The fix.** The members keep their key. Their certificate cannot be revoked, so a new key shut nobody out.

**What it cost.** To get a new key, take `etcd.key` out of the authority's folder first.

**The test.** `test_a_renewal_fits_the_members_that_were_there_before_an_address_was_added`.
