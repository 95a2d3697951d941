# A renewal was lost with the state folder, or with etcd's data

**How it showed.** A host was renewed in time, and its first certificate ended. Its agent then started with an empty or old state folder, fell back on the expired file, and never rejoined. An independent tester of the operator's tools found it.
A restore of etcd likewise dropped a renewal that an absent host had yet to fetch.

**The cause.** The host's only copy was in the state folder, and it takes the renewal to read etcd's. Nothing put etcd's copy back after a restore.

**The fix.** Whenever the certificate in use is not the one that was installed, the agent keeps it in `renewed/` beside its key as well as in its state folder, and a new agent takes the longest-lived of the three.
That includes a renewal that an earlier release fetched. If the agent cannot write there, it warns, and `host list` repeats the warning.
The package makes that one folder writable, so the agent still cannot change its key or the authority's certificate. `etcd secure`, which follows every restore, puts back the renewals that etcd lacks.

**The tests.** `test_a_renewal_outlives_the_state_folder`, `test_securing_etcd_puts_back_a_renewal_that_it_has_lost`, and the test of the guide's installation.

**What it cost.** The agent's unit may write to one folder under `/etc`. An installation without the package must allow that too.
A host whose whole disk goes back to before the renewal has only an expired certificate, which must prove nothing, so it still needs its file copied by hand.
