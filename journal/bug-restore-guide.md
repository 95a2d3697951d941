# The guide's restore could not be followed

An independent tester of the operator's tools read it.

**How it showed.** It gave no commands but one. It told the operator to run etcd on loopback, an address that etcd's certificate lacks.
It did not say to put a surviving member's data aside, nor that later labels and rules are dropped. It also restarted the agents before it admitted the hosts that had joined since the snapshot.

**The cause.** No test followed those steps.

**The fix and the test.** The guide now has the commands, and says those things. `test_a_snapshot_is_restored_without_its_migrations` runs them as they are written, on three guarded members of which one has kept its disk. It leaves out only `chown`.
**The cost.** The operator's machine needs the package `etcd-server` for a restore.
