# A host was `unreachable` after its cut from etcd had healed

**How it showed.** Once, in an independent check with seed 710007, for a moment 1.4 s after the healing.

**Cause.** We did not see it again, but two things let a lease lapse, or stay lapsed, on a sound network. A renewal waited on one connection, where TCP repeats what was lost ever more seldom.
And after a renewal had failed, which takes 3.5 s, the agent rested for 1.5 s more.

**Fix.** A renewal that has had no answer for a second is also sent over a new connection, and again each second. A connection that wins replaces the old one for all calls. The time that an attempt took counts towards the rest.

**Test.** `EtcdMembersTest.ARenewalGoesRoundAConnectionThatSleepsAndOtherCallsFollow`.

**Cost.** While etcd is silent, each holder of a lease opens a connection a second.

**What cannot be mended.** A host learns that a cut has healed only by trying, so after one that outlasts its lease it is still `unreachable` for up to a second, and a few round trips.
