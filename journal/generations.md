# The registry knows when it has lost data

## The problem

At e877b23 the code did not know that a restore had happened. The guide told the operator to restart every agent and to delete nothing meanwhile, and each command guessed from what some hosts remembered.
Three known defects are this entry's: members that all start empty passed for a new fleet, a host could run two hooks at once, and `host delete` took a silent host for empty.

## Who is awaited

A key for each awaited host makes "nobody is awaited" one condition of a write. Working it out from the hosts' records would make a beginning one write, but each host's report would then read the whole fleet.
So a beginning writes the new id and a mark, adds the hosts 500 at a time, and erases the mark. Whoever finds the mark finishes the job.
The unit test that writes 10,000 hosts and begins a generation over them takes 1.6 s on a real etcd, its start included (one run, on a busy machine).

The snapshot does not know a host that joined after it, and an empty registry knows none. These were the options.

| who else knows the hosts | kept? |
| --- | --- |
| The ledger in the authority's folder | No. Members do not have it, `--insecure` has none, and a certificate may never be used. |
| Each host remembers the whole fleet | No. That is 10,000 names on each of 10,000 hosts. |
| **Each host remembers the next 8 names** | Yes. Any one host then leads to all, round the ring. A host that is away stops the walk only by being awaited. |
| **A member notes who registered through it** | Yes, since a neighbour hears of a new host only at its next Sync, or within 30 s in a large fleet. |

One gap is left. If the members have lost their disks, and more than 8 hosts in a row by name are away and not in the snapshot, only the first 8 are awaited.
Nor is a silent host awaited that joined less than one Sync before all members lost their disks, or 30 s in a large fleet. Then its name is on no disk that can be reached, so nothing can tell this fleet from one without it.
A VM that moves there makes its source remember the host, so only VMs that were made on it in that time are concerned. To hold those back until a neighbour remembers the host was rejected on paper:
the first host of a fleet has none, a neighbour that is down would keep a new host from making VMs, and one that is silent too closes nothing.

### A memo that lies

The registry believed the names in any memo, so the simulator's liar could now and then have a made-up host awaited. A memo's names now count for nothing if its stamp is forged.
The members can tell that only if their data is from before the loss, and they have never changed their key. Otherwise they believe it: to await a host too many costs one `--give-up`, and one too few can run a VM twice.

A host with a true stamp can still add a name. To sign each name would not end that. Members that have lost their disks and their key can check no signature, the memos of 0.2.0 have none, and a liar can claim either case.
An inventory can name a made-up peer too, and a host can keep a recovery going by mere silence.

## Finding a loss that nobody announced

The old agent compared revisions. That misses an old disk whose revision has caught up, and a liar could claim any revision, each time dropping every open migration.
Letting each host raise one alarm was rejected, since even one lets a liar claim VMs. So answers carry a *stamp* under the members' seal, and only a sealed stamp begins a generation.

- Each start of a member begins a *run*, and notes where the last one ended. A stamp is sound if its run got as far as its revision. That is Raft's rule for matching logs.
- A stamp of another generation counts only if that one began later. The next begins later still, so a stamp can be used once. The clocks can only cause one needless recovery, or miss this one case.
- The seal's secret comes from the members' key, and is not random. Our first design had a random one in etcd. It missed members that start empty by mistake, serve for a while, and then get their data back.
- A lone member also goes by the birth time of its log's folder, so a copy is a restore before any host has called. The cost is a recovery when its folder moves to another disk.

Old disks under all of three members are served until the first host calls that knows better. Nothing else can know.

## Rejoining

The check is below every call, and not part of Sync, since a commit may be the first call to arrive. It shares the read that `authorize` needs, and is a condition of the call's writes.
A host rejoins with the incarnation that it has, because a new number would tell its peers and its roll that it had restarted. A number that was given out in the new generation wins over one that is brought, however high.

## Hooks

Each host kept a list of claims, with turns, claimants and the list's age, because a restored roll could be resumed. A generation drops unfinished rolls, so only one fact is left: a hook may be running now.
The host keeps that in its memo, and hands it over when it rejoins. A host that comes to a recovery with no memo may have been wiped by a hook, so it is treated alike. A truly new host that joins then needs one `fleet retry`.

A roll with a hook is refused during a recovery, and does not wait. If it waited with a host drained, the death of its runner would leave that host `interrupted` for nothing.

## A host that was wiped

A VM went from `a` to `b` unseen by `a`, and on to a new host `c`. The members lost their disks, `b` was wiped, and `c` was silent. Nobody remembered `c`, so a plain `vm revive` on `a` ran the VM twice.
The registry cannot learn of `c`, but it can note that `b` rejoined with no memo while others had one. A copy whose migration is forgotten then needs `--force`.
A truly new host cannot be told from a wiped one, and has the same effect.
