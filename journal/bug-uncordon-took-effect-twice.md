# One `host uncordon` took effect twice, and lifted a later drain's cordon

**How it showed.** An independent tester of the clients held up etcd's reply to an uncordon, drained the host meanwhile, and then broke the connection. The drain had exited with 0, and the host was `ready`, in 6 of 6 trials.

**Cause.** The write was sent again, and was void, as it should be. But the command took that for a race that it had lost, so it read and wrote afresh.

**Fix.** An uncordon that has found a cordon, and finds one again after its write, stops and says that the host has been cordoned again.

**Test.** `HostsTest.AnUncordonThatIsSentAgainLiftsNoLaterCordon`.

**Cost.** An uncordon that truly loses a race with a cordon exits with code 1, and must be run again.
