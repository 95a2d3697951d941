# A hook that wrote to `/dev/stderr` lost its lines

An independent check of 411e67d reported it.

**How it showed.** `fleet:failed_hooks_last_lines_are_lost`.

**Cause.** Its output was a file, and the shell emptied that when it opened it again.

**Fix.** The hook writes to a pipe, which a `cat` of its own copies to the file. So it still outlives its runner.

**Test.** `test_a_hook_that_reopens_its_output_loses_no_line`.

**Cost.** One more process for each hook, and a second's wait after a hook that leaves something running with its output open.
