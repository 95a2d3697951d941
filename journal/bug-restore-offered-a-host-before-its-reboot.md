# A restore offered a host whose reboot was still to come

An independent check of restores found it by reading, beside `restore-offers-a-host-whose-hook-still-runs`.

**How it showed.** A hook orders a reboot and returns. A snapshot from before the roll is restored, and the host is `ready`, so a drain may fill it.

**Cause.** A host is cordoned after a restore only while it has a note of a hook, and the runner had it drop that note when the hook returned.

**Fix.** With `--expect-restart`, the note stays until the host is back.

**Cost.** If no roll sees the host return, the note stays until its next hook. A restore before that cordons the host needlessly.

**Test.** `test_a_restore_does_not_offer_a_host_whose_reboot_is_still_to_come`.
