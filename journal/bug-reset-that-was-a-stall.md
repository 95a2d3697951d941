# The tests' reset was sometimes a stall

A test of our own found it, by failing.

**How it showed.** On a busy machine, `test_a_path_that_has_become_much_longer_is_dialled_again` never saw its drain suspended. The source had found its link silent, dialled beside it, and changed links within 4 ms, as it should.

**Cause.** The fault was in the tests' network. `Network.reset` adds a rule for each direction, and the second caught the reset that the first had made. So the caller was reset only if it sent a packet between the two.

**Fix.** The second rule lets resets pass. With a connection that is idle while the rules are added, the next write timed out before, and is now reset. No test was changed, and nor was the system.

**Test.** The test above is the one that shows it.

**Cost.** None.
