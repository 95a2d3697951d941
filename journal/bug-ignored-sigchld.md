# A runner crashed if its parent ignored SIGCHLD

An independent check of 411e67d reported it.

**How it showed.** `fleet:runner_crashes_if_it_inherits_an_ignored_sigchld`.

**Cause.** The kernel then reaps children by itself, and the wait for the hook broke an invariant.

**Fix.** The program restores the signal's default as it starts, for every command.

**Test.** `test_a_runner_whose_parent_ignores_its_children_sees_its_hook_end`.

**Cost.** None.
