# Keeping events in order

## The problem

Up to f70948f, who did what was in the logs of 600 agents, and cordons and rolls were in no log at all. `caravan events --follow` must show each event once, from writers whose clocks differ and
who may be cut off from etcd for hours. Nothing may wait or fail for an event's sake.

## What we chose

Events are keys in etcd. A key begins with the revision that its writer last saw, and is written on the condition that no key sorts after it. So keys appear in the order in which they sort, and
a follower asks only for what comes after its last one. A writer that loses learns the new revision from the refusal, and tries again. In `events_test.cc`, a follower misses none of the events of 32 writers at once. In one run with 1,000 writers released at the same instant, against one member on a busy machine, all were through within 3.5 s and none ran out of attempts.

An agent hands its events to a thread, and a call waits at most 200 ms for that, so that a script sees its own deed in the next `caravan events`.

| other ways | why not |
| --- | --- |
| Asking every agent | A dead host's events are the ones that are wanted, and a follower would need 1,000 streams. |
| Keys that begin with the time | A follower misses the events of a slow clock, and those of a fast one stay at the end of every listing. |
| Asking etcd for keys changed since a revision, or for the last N | etcd 3.4 reads the whole range for either. We read stretches of revisions, each four times the last, until there are enough. |
| One counter that all writers raise | Of writers who collide, only one would succeed. With the condition on order, all succeed that happen to arrive in order. |
| A prefix for each host, so that none can forge another's | Listing would take 1,000 ranges, and Debian's etcd [would not enforce it](etcd-access.md). |
| A lease on each event | etcd 3.4 starts every lease afresh at an election, so one of 30 days might never end. An agent that writes an event sweeps out old ones, at most once an hour. |
| Writing a migration's ending in the transaction that closes it | No crash could lose that event. But it would put a record for people on the path of the commit. |

The other ways were weighed and not measured. One stray key at the far end would have blocked every writer for good, so a writer erases a key that names a revision which has yet to come.
