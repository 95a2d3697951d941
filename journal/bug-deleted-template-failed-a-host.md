# A roll failed a host for a template that was deleted on purpose

**Found by** an independent check of rolls.

**How it showed.** `template prune --force` ran during a hook. The host failed for having "lost the fleet's last copy".

**Cause.** A host reported a deletion as it reports a loss: by no longer listing the copy.

**Fix.** The write that drops a copy by order also notes the host and the digest in the name's tag, until that host has those bytes again. A roll does not hold a host to such a copy.

We did not go by the tag's `replaced`, since [a pick must not hide a loss](bug-pick-hid-a-rolls-loss.md). A deletion on another host excuses nothing either: the copy that the hook wiped was then the last.

**Cost.** Some 70 bytes in the tag for each such copy, and at most 2,000 of those. Only a cordoned host's are noted, so a prune of a whole fleet does not contend for the tag.

**Test.** `test_a_template_that_is_deleted_during_a_hook_is_not_lost`. `test_a_roll_that_wipes_the_last_copy_says_so` still holds.
