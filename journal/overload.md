# An overload that must not feed itself

**Problem.** At 10,000 hosts, a restart of all agents took 77 s and gave up 3,140 live hosts, and 348 of 1,000 drains failed. A member used only 2 or 3 of its 8 cores meanwhile,
and its queue of new connections was full of callers who had left ([catalogue.md](catalogue.md#what-stood-in-the-way)).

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

bench/fleet.md at 004da969 has the answers, and the tables of a wave and a roll. The queues, the waiting and the withdrawals were measured only together.
That run's test bed also differed from the last: it had half as many hosts to a machine, five times as many first starts at a time, and woke a wave's hosts beforehand.

| | before | after |
| --- | --- | --- |
| Every agent restarts | 77 s, and 3,140 given up | 38 s, and none |
| After a standstill of 10 s | 14 s | 2.6 s |
| Of 1,000 drains, those that failed for want of a member | 316 | 0, twice |

In the restart, a member's queue of connections filled at once, and was empty after 10 s. Each took 8,400 connections, of which it needed 3,300. How many of the rest it passed over was not counted.

| a member's machine, of 8 cores | computing | lost to other tenants | waiting for its disk | cores of the registry, and of etcd |
| --- | --- | --- | --- | --- |
| The first start | 38% | 16 to 40% | 2% | 1.7, 0.9 |
| The restart | 48% | 5 to 20% | 2% | 2.3, 1.0 |
| A wave | 39% | 3 to 37% | 2% | 1.7, 0.8 |

The restart made 130,000 calls, and cost the members' processes 360 processor seconds. Spread over their 24 cores that would be 15 s, so it took 2.5 times the least. It had no long tail: all twenty machines were well within the same second.

## What went wrong

- **The death of the leader gave up 32 live hosts.** Most of its hosts had found another member before any was missed, so the rest were no crowd, and had 5 s. Hosts that change their keeper now count as a crowd too.
  In the next roll, which had more drains under way, the same death gave up none.
- **The first roll measured nothing.** The waves had left their sources cordoned, so most sites had no spare. The runner then began 4,903 drains towards hosts that refused them for lack of room, though their figures had seemed to allow it. Why they seemed so was not traced.
- **The members were restarted 20 s apart, by a script that did not wait.** A member took 33 s to start with 405,000 VMs. The first to work then had all the hosts, and its queue of connections stayed full.
  Another could not finish its start, since each comparison with that one dialled afresh and timed out. The members formed within 30 s once the hosts were paused.
  A member now keeps one patient dial in such a queue. A test shows that it gets through, but it has not run at this size.
- In plain text, gRPC 1.51 did not close a dial that had been withdrawn while it waited for the server's first frame. During a TLS handshake it does.

## What stood in the way

[registry-goals.md](registry-goals.md) has what still does.

1. **The number of calls.** A restart makes 13 and a drain 45, and three members answer about 3,500 a second. A call is two or three trips to etcd, which share gRPC's one poller with the hosts' connections.
   No call was removed, so a lone restart and a lone drain still put about 15 and 26 entries in the log. One call for a host's start, and one for each end of a drain, were not built.
2. **The runner's step.** It took about a second for at most 128 endings, so a hook of 2 s stayed 13 s in its step. A step still copies, plans and compares the whole roll. A record for each site would end that, and until then `kMostTurnsAtOnce` has room to double.
3. **An agent that answers late fails its drain,** though the registry has just heard it. That was the cause of 58 of the 82 drains that did not commit, and probably of the other 24, whose spare was on the same starved machine.
4. **`vm list`** took 5 to 6 s as a table and 7 to 10 s as JSON, where it had taken 10 to 12. The command computes for 4 to 5 s of that, and reads 200 pages of records in series.
5. **A dead host is still believed for more than 5 s** if its member dies too, or if it is one of a crowd. Giving up no live host and that promise pull against each other, as [slow-members.md](slow-members.md#how-long-a-dead-host-is-believed) explains.
