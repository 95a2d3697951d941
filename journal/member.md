# A member of etcd looks after itself

**The problem.** 0.1.0's guide asked an operator for a settings file of 19 variables, a guard in Python, three commands to replace a
member, and 20 lines of shell to restore a snapshot. Nobody defragmented, and a full etcd looked healthy. `caravan etcd serve` now does all that.
It replaces `packaging/etcd-guard`, which is in f4877fe. [The guard's reasons](bug-etcd-member-forgets.md) still hold.

**Forming a cluster.** The old guard let two empty members start behind a third, which may lack writes that those two had confirmed.
It had to, since it could not tell that case from a first start in which one member was quicker. One idea was to ask etcd whether any member had ever
published its URLs, but a restored cluster has none either, and nor has a member that is still replaying its log. So members *pledge*: while all wait with
no log, each makes a token of all their random nonces and writes it down, and none starts before all show the same cluster id. After that a pledge is just a log of length 0.

**Restores use the same pledge.** `restore` runs on each member apart, so it cannot draw a shared token, and the snapshot's hash gave two restores one cluster id.
A `--token` flag would have been one more thing to get wrong. So `restore` only checks the file and leaves it in the folder, and `serve` unpacks it.
Cleaning each copy in a temporary etcd was rejected on paper: a lease that ends in one of them gives the members different revisions, for good.
It is one transaction through Raft instead, conditional on a key that holds the cluster's id, before the registry answers.

**An old disk.** A leader remembers how much of the log a member had, and its first heartbeat makes an etcd with less panic. That figure cannot be asked for.
Moving the leadership before every restart would clear it, but drops proposals in the common case for the sake of the rare one. So the rule is: an etcd that ends by itself
before it has caught up, behind a majority that works, takes a new seat. That covers a damaged database and a seat that was removed too.
The new seat votes at once and is no learner: it has promised nothing, and with it the cluster survives the loss of another member sooner.

**Who works** is asked of the other member's registry, whose URL etcd's peer port gives. A proxy of our own at the peer port could check roles and not names,
but would put a hop into every commit. etcd's check of a peer's source address is off, since it adds nothing to the key and refuses machines with two addresses.

**Upkeep** is the leader's alone. A lock in etcd would not do, because a full etcd grants no lease. While it is full the figure for bytes in use is not trusted, so
every large member is defragmented once for each new revision.

**Wrong guesses.** The administrator's token, which lets upkeep work before 0.1.0's access control is off, fails every *read*, since etcd wants its revision to match exactly.
The first version emptied `DATA/run` at each start, which with `--data-dir /var` is somebody else's. A first test of a full etcd failed because the member had made room within half a second.

**Metrics** are behind `--http`, as an agent's are, because that port has no login.

## What an independent check found

Three members under writes went through 99 rounds of kills, freezes, power cuts and old or empty disks, 15 of them in mid-defragmentation. None of 28,958 confirmed writes was lost.
The defects were in what an operator does next.

| found | mended by | other options |
| --- | --- | --- |
| A snapshot of a killed member's folder lacked 4 of 478 confirmed writes, since etcd's database lags behind its log. | A lone etcd applies the log to a copy. | `--force-new-cluster` alone drops the entries that the log does not call committed, so the copy's log first gets a record that commits them all. |
| With the absent member struck from `--members`, an old disk passed the guard and a confirmed write was gone. A copy of another member's disk voted in that member's seat. | The folder notes its peer address and the number of seats, and the member refuses settings that differ. | The peers' lists of seats would do only while a peer runs. Replacing such a member unasked would make a typing error cost a disk. |
| A fourth member took a seat that no other guard counted. | It compares the length of its list with that of a member that works. | The seats cannot say, since one is missing during a replacement. |
| After a power cut, a damaged member with the latest log went first for ever. | It shows itself as ruined for 30 s, in which the others start, and then exits. | Staying ruined would stop a cluster for good whose disks were all full for a moment. |
| `etcd upgrade` turned access control off while a bare etcd still served. | It refuses unless every member answers as ours. | Refusing only a bare etcd that answers misses one that is rebooting. |
| A member on a full disk took a new seat at every start, 13 times in 40 s, and so dropped its sound data. | With less than 128 MiB free it blames the room, and changes no seat. | |
| A snapshot hung for 603 s on a frozen etcd. | Either end gives up after 10 s without a chunk. | |
