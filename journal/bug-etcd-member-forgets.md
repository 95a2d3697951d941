# A member of etcd with an old or empty disk undid a commit

An independent check of 411e67d reported it.

Cases: `rest:member_with_an_old_disk_undoes_a_commit`, `rest:member_with_an_empty_disk_undoes_a_commit`, `rest:etcd_goes_back_unnoticed`.

**How it showed.** Two members took a commit. One went down, and the other booted with an old disk and elected the third, which had never seen the commit.
The source then aborted, and the VM ran on both hosts. Nothing said that etcd had gone back.

**Cause.** The guide started etcd at boot, and a member cannot tell that it has forgotten something. Agents did not look at revisions.

**Fix.** The package has a guard, `packaging/etcd-guard`, which the guide puts before each start. It starts a member if most members work without it.
Otherwise it waits until every member is accounted for, and then the one with the latest log goes first, so a power cut of all three needs no operator.
An agent that sees the revision fall logs it, records an event, and compares its VMs with etcd at once, which [stops a second copy](bug-second-copies.md).
The cases start members through the guard with `START_ETCD=$PWD/packaging/etcd-guard`. Without it the first two cannot hold, since both copies run for a moment.

**Tests.** `tests/cluster/test_etcd_guard.py`, `RevisionWatchTest`, and `test_an_agent_says_so_when_etcd_goes_back`.

**Cost.** While one member is down, a second one that restarts stays down, until the first returns or an operator vouches for its disk.
The first start needs all three members, and members need the packages `caravan` and `python3`. Existing members must be given the guard by hand.
An agent misses a fall if etcd has passed its old revision again before that agent's next request.

**An independent check** killed all three members eight times under writes, in random orders, and the guard let them start each time within about 6 s, with no write lost.
It found that no member could join two others while etcd had reached its quota, because `/health` is then false. The guard now leaves that alarm out (`test_a_member_starts_while_etcd_is_full`).
