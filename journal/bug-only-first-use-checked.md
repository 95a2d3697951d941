# Only a lent VM's first use of a page was checked

An independent check of 411e67d reported it.

**How it showed.** A bit flipped in a page that a lent VM had just read, and never wrote. The next checkpoint was applied, and only the one after
it found the damage. By then a client had been given the damaged page (`rest:damage_that_is_found_has_reached_a_client`), or what the VM had
worked out from it was in the source's copy (`rest:damage_that_is_found_has_reached_the_source`).

**The cause.** The read set hashed a page at its first use after each checkpoint, and at no later one.

**The fix.** The `Mmu` hashes a page at every use on loan, up to and including its first write, and a read is given the very bytes that were
hashed. If a later hash differs from the first, the page goes into the digest twice, so the source refuses the checkpoint and names the page.
Hashing the pages once more at the checkpoint would have lengthened every pause, and would have missed a page that was read, damaged and then written.

**Tests.** `LateDamageAfterASoundRead.*` in `tests/sim`, and `MmuOnLoan.*`.

**The cost.** On loan, each read copies its page, and each use of a page that is yet to be written hashes it. That is done by the VM's own
process, and we have not measured it. No format or message changed.
