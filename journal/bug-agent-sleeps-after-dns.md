# Agents joined late after the registry's name came back

An independent check of 0.1.0 found it.

**How it showed.** Agents that had started during 75 s without DNS had not joined 15 s after its return.

**The cause.** gRPC's resolver backs off for up to two minutes, and the channel was kept.

**The fix.** A channel to a name is made anew, at most once a second, while it has failed. After a call that got no answer at all, the next may also try a new connection, as only heartbeats did, which a starting agent does not send yet. It costs one look-up a second during an outage.

**Test.** `test_an_agent_soon_follows_the_registrys_name`.
