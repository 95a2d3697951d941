# A roll lost the last copy of an untagged template

An independent check of earlier fixes found it.

**How it showed.** Its hook reinstalled the host, and it ended as done.

**Cause.** It skipped untagged files, and looked for the others by name.

**Fix.** It notes an untagged or conflicted copy as `NAME@DIGEST`, and looks for those bytes.

**Cost.** Unwanted untagged files must be deleted before a reinstall, or their loss accepted.

**Test.** `test_a_roll_that_wipes_the_last_untagged_copy_says_so`. A conflicted name has none.
