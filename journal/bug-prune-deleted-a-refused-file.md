# Two prunes at once deleted a refused file

An independent tester suspected it from reading the code, and we reproduced it.

**How it showed.** A host held an unused template, and kept other bytes of that name as `NAME~refused`. Two `template prune --force` ran at once, and both files were gone. The second may have been the only copy of its bytes.

**The cause.** Both commands had seen the unused copy. The later deletion found it gone, and went on to the refused file, as `template delete` is meant to.

**The fix.** A deletion of an unused template touches only the host's own copy, and fails if that has gone.

**The test** is `test_prunes_at_once_leave_a_refused_file`.

**The cost.** We know of none. An agent of an earlier release still does it.
