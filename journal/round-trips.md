# What a drain asks the registry

**Problem.** Each call that a drain makes in series adds a round trip to the time until its host may be switched off. The goal is 6 of them, and 12 entries in etcd's log.
A trace in a lone member, of two real agents and `drain a --to b`, showed where they were. The second column is counted from the code: 22 have become 13.

| calls in series | before | now |
| --- | --- | --- |
| The command, before its order | 8: the revocations, the source three times, its cordon, the destination twice, the rules | 2: both hosts with the revocations, and the rules |
| The source, until the copy begins | 3: the destination, whether the id is new, the opening | 3 |
| The destination, as it admits | 1, of two calls side by side | 1 |
| Leave, the commit, the arrivals, the word and the closing | 5 | 5 |
| The command, to see that the host is empty | 5: the cordon, the open migrations twice, the VMs, the cordon | 2: all of those at one revision, and the cordon |

## The command

| option | why, or why not |
| --- | --- |
| Hand each record down from whoever read it first | Ten functions would take more arguments, and the roll calls the same ones without those records. |
| A cache with a time limit | A loop that waits for a change would see none, and whether a host is called empty would rest on a clock. |
| A list of the very reads that will come, each as often as it will be made | It was built once, and 52777e92 took it out. Any change to a caller silently ends its gain. |
| **One ordered read of some ranges answers what lies within them, until a write or another ordered read** | Nothing that it gives is older than an ordered read or a write that came before it. That order is all that P11 rests on. |

The rules are left out of the first read. The agent is dialled in between, which can take long, and an old edition of the rules would only have the migration refused.
The last look at the cordon is left out of the second, since it must follow the agent's answer.

Every command began by reading the revocations. That now rides on its first read, which is made again if the list has news.

## The member's ordered reads, which stay

A call with a fence begins with an ordered read, only because an `ABORTED` from a stale read cannot be tried again in place. A heartbeat with news begins with one too, though its own write could serve as the barrier.
9cc72f7a took both away, and the next commit put them back. The registry's own tests and 400 of real processes passed with it, but two simulated ones did not:
`Draining.GoesOnToAnotherNeighbourWhenItsDestinationDies` and `EarlyPages.AGuestsOwnFollowItsTableAndGoAgainIfTheyAreWritten`. Whether it only moved their timing, or has a fault, was not traced.

| calls, and entries in the log, from the start until 3 s after the end | before | with the reading ahead and 9cc72f7a |
| --- | --- | --- |
| A drain | 36 to 37, and 36 to 38 | 29 and 29 |
| A restart | 19 and 21 | 18 and 16 |

Each ran three times, with a lone member. The two changes were not counted apart.

## A long list of VMs

On a busy machine, `vm list` of 405,000 VMs spent 3.0 s on 200 pages of records, 1.4 s on decoding them, 1.6 s on rosters and 1.5 s on JSON, one after another.
Pages are now eight times as long, each is decoded while the next is fetched, and rosters come by eight calls and not four. On separate machines, the two commands took turns against one fleet, three times:

| | before | now |
| --- | --- | --- |
| As a table | 5.7 to 7.3 s | 3.5 to 4.7 s |
| As JSON | 6.4 to 7.6 s | 4.2 to 5.1 s |

It costs a short list one more round trip, and a long one about a fifth more processor time. The rosters are still fetched after the records.

While that was set up, a list of 405,000 VMs whose hosts were alive, but had no valid roster and did not answer, had not ended after nine minutes. By the code, it reads each such VM's record again in a call of its own.

## What stands in the way

- The five steps at the end are the commit protocol, and each waits for the other host or for the one before it.
- The source's first two reads could go side by side, or be left to the opening, which checks the id again. They run in the simulator, where one more thread moves every seed.
- The command makes four calls to the source's agent in series besides, after a handshake.
- A restart still makes about 18 calls. One call for a whole start was not built, since hosts would need both ways for as long as a member may be of 0.2.0.
