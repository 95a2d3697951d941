# An overload that must not feed itself

**Problem.** At 10,000 hosts, a restart of all agents took 77 s and gave up 3,140 live hosts, and 348 of 1,000 drains failed. A member used only 2 or 3 of its 8 cores meanwhile,
and its queue of new connections was full of callers who had left ([catalogue.md](catalogue.md#what-stands-in-the-way)).

Every sign of load made more of it:

- A member with 320 calls under way refused the next, and a refused host dialled the other two members at once.
- So did a host whose call had taken half a second, and one whose commit had taken 25 ms.
- A dial that had lost the race went on, so the member shook hands for nothing.
- A host sends no heartbeat while it waits for a call of its start, and was given up for that silence.

## How a host tells a crowded member from a frozen one

| option | why, or why not |
| --- | --- |
| Hosts of a large fleet wait longer before they dial another member | One host whose own path has broken is no crowd, and would be given up after 5 s. |
| Each host keeps a connection to every member | A restart then needs 30,000 handshakes in any case, and each second try moves a host to another keeper. |
| TLS sessions are resumed | An agent that restarts has no session, and that is the case that matters. |
| Hosts' calls leave gRPC for a protocol of our own | Members are upgraded one at a time, so both would have to be served. |
| **A crowded member sends the headers of its answer at once, and says in them how long to wait** | It does so only while other calls are getting through, so a member whose etcd hangs holds nobody. A small fleet never sees it. |

A host that is asked to wait, or is answered in a large fleet, withdraws its other dials. A member passes over a queued connection whose caller has left. So a race of handshakes costs about one.
A commit is never asked to wait. In a large fleet its early second try goes only to a member that is connected already.

## Ranks without threads

The hosts' one method is now asynchronous, and its request is decoded only after its caller has been vetted, so it needs no turn at `ApiServer`'s decoding. A heartbeat that memory can answer never leaves the thread that read it.
Any other call waits in the queue of its rank: a commit's steps, heartbeats, a migration's other calls, and the rest. Each rank has threads of its own. Strict priority over shared threads would have let the heartbeats of a first start starve the calls that end it.

gRPC's callback interface was not used, since with 1.51's poller it runs on threads that sleep between their looks. People's calls still have a thread each, since they are few and viewers' limits go by the thread.

## Who is given up

The time for which a member keeps a host waiting is not counted as silence. And once a crowd has been missed, it is awaited for as long as sixteen of its hosts come back in every ten seconds, up to five minutes.
That lengthens the time for which a dead host of such a crowd is believed. Nothing tells it from one that waits in a queue of handshakes.

## The runner

A step of a large roll read the whole fleet, and waited for the surveys of any site. Both now happen in other threads. A call that gives only the changes was not built:
every host's figures are stored again within ten seconds, so the changes between two readings are about the whole fleet.

Reading that code showed a bug. Hosts' records were compared by their bytes, and two copies of a map may serialize in different orders. With several templates on each of some hundreds of hosts,
every step saw more changes than one write may have, so the roll could not end.

## The question for separate machines

A machine that others keep busy cannot say whether 10,000 hosts now start, restart and outlast a standstill with none given up, whether 1,000 drains at once all commit, or how many drains a far roll keeps under way.
Three members, an operator and twenty machines of 500 hollow hosts answer that. With a thousand hosts to a machine, the last wave measured the test bed.
