# A disk's error at the start was taken for a mistake in the settings

An independent check of 0.1.0 found it.

**How it showed.** One `EIO` on its certificate made an agent exit with code 2, at which its unit starts no other.

**The cause.** Every failure to read a path that a user had named was called bad input.

**The fix.** A `Status` carries its `errno`, and `as_invalid` blames the input only for those that say something about the path, such as `ENOENT` and `EACCES`. It costs nothing.

**Test.** `test_a_disks_error_at_the_start_is_no_mistake_in_the_settings`.
