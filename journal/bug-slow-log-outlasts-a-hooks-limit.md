# A hook that printed much was not stopped at its limit

**Who found it.** An independent check of the operator's tools.

**How it showed.** A hook printed 40 MB to a log that was read at 2 MB a second. It ran to its end, long after `--hook-timeout`, and its host was `done`.

**The cause.** One thread passed the hook's lines on and kept its time, and [waiting for the log's reader](bug-unread-log-stopped-a-runner.md) held up both.

**The fix.** The lines have a thread of their own.

**What it cost.** One more thread for each hook. The host is still marked only once its hook's lines have been passed on.

**The test.** `test_a_hook_is_stopped_in_time_although_its_log_is_read_slowly`.
