# An outage of the registry failed a host that awaited its turn

An independent check of rolls found this.

**How it showed.** The agent of a pending host was restarted, and the registry then stood still for 20 s. In the runner's
first look afterwards the host failed as unreachable, a moment before it was ready.

**The cause.** The waits before an absent host's retries count from when it went, by the wall clock. So the outage had
used them all up.

**The fix.** After any call that the registry has not answered, no absence counts until 15 s later. That covers a host
whose lease has only lapsed in the outage, and one that awaits a second turn.

**The test** is `RollTest.CountsNoAbsenceUntilHostsHaveHadTimeToRejoinAfterAnOutage`.

**The cost.** After an outage, a roll waits 15 s and its backoffs once more for a host that is really down.
