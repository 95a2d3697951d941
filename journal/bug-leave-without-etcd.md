# Leave was given to a destination that knew etcd to be away

An independent check of 411e67d reported it.

Case: `rest:leave_is_taken_while_etcd_is_known_to_be_away`.

**How it showed.** A destination that had reported etcd down for many seconds took the leave. The link was then cut, and it kept the group's frames in doubt.

**The cause.** Only the source's way to etcd was tested before the leave, although it is the destination that has to commit.

**The fix.** The destination says in each heartbeat whether etcd took its last sign of life. While it did not, the source takes no answer of etcd's as grounds for a leave or a stop.
So the migration does what it does when the source lacks etcd: the VMs come home after 2 s, and it is suspended until etcd is back. To the protocol this is an answer that was lost, which the exploration already has.
Declining the leave would have lent and recalled the VMs over and over, and ended in an abort.

**The test.** `Waiting.NoLeaveIsGivenToADestinationThatKnowsEtcdToBeAway` failed before the fix.

**The cost.** `Heartbeat` has a new field, which an agent of the earlier version ignores. A leave that crosses the first such heartbeat is still taken.

**Checked.** An independent check read the fix and ran fresh seeds of the simulator over it, and found no way to break it.
