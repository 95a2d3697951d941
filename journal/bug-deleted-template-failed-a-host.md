# A roll failed a host for a template that was deleted on purpose

**Found by** an independent check of rolls.

**How it showed.** `template prune --force` ran during a hook. The host failed for having "lost the fleet's last copy".

**Cause.** A host reported a deletion as it reports a loss: by no longer listing the copy.

**Fix.** The write that drops a copy by order also notes the host and the digest in the name's tag, until that host has those bytes again. A roll does not hold a host to such a copy.

We did not go by the tag's `replaced`, since [a pick must not hide a loss](bug-pick-hid-a-rolls-loss.md). A deletion on another host excuses nothing either: the copy that the hook wiped was then the last. Nor does the removal of a damaged file, which our first fix took for a deletion: `test_but_the_removal_of_a_damaged_file_hides_no_loss`.

**Cost.** Some 70 bytes in the tag for each such copy, and at most 2,000 of those. They are noted only for a host that is cordoned or has once failed in a roll, so a prune of a whole fleet does not contend for the tag. Our first fix went by the cordon alone, and an independent check lifted that before a retry.

**Tests.** `test_a_template_that_is_deleted_during_a_hook_is_not_lost` and `test_nor_is_one_that_is_deleted_between_an_uncordon_and_a_retry`. `test_a_roll_that_wipes_the_last_copy_says_so` still holds.
