# Telling a dead host from one that waits

**Problem.** A dead host is to be believed for 5 s, and no live one is to be given up. After an outage thousands of agents wait in the members' queues of handshakes, and send exactly what a dead one does: nothing.
So a member gave a whole crowd 30 s, and up to five minutes while it kept returning, and believed the dead in it for as long ([overload.md](overload.md#who-is-given-up)).
A host that died together with its keeper was believed for up to 11 s.

| option | why, or why not |
| --- | --- |
| A third state, between `ready` and `unreachable` | It only renames the doubt. Nobody could delete the host, or stop waiting for it, any sooner. |
| The member looks for the host's address in its queue of connections | Hosts behind NAT share one. A host whose keeper has died waits in the queue of another member, and one that is between two tries waits in none. |
| The member opens a connection to each host that it misses | Members call no host today, so every firewall would need a rule in a new direction. The kernel answers for an agent that is frozen, and a member in trouble would get thousands more sockets. |
| A datagram only while the agent has no answer | It saves packets. But a member could not tell a dead host from one whose datagrams are blocked, and would need a second rule for the hosts of a dead keeper. |
| **Each agent sends each member a datagram every second** | It needs no handshake and no queue, and costs 16 bytes. |

Only the last was built. Such a datagram is a *beacon*.

## Why it is not signed

An agent that has just restarted shares no key with a member, and checking 10,000 signatures a second is the load that this is to avoid. So a beacon proves nothing, and never keeps a host alive.
Only its end counts, and only to cut the patience with a crowd short. Forged beacons can at worst bring back the old five minutes for a dead host, or take the patience from one whose own beacons are blocked.

## When a member does not believe the silence

- It has had no beacon of that host, or has heard the host for 10 s since the last. Something blocks UDP, and the old rules apply.
- Over a tenth of the hosts have stopped together, which is also what a member's own broken link looks like.
- Sixteen hosts have come back from a gap of three beacons within 5 s, so beacons are being lost. The first idea was to count the hosts that are in a gap. By arithmetic, a steady loss of a fifth would have passed that test, and given up dozens of 5,000 waiting hosts. A dead host never ends its gap, so any number of them leave the new count at zero.

In the last two cases a host without a beacon gets 30 s, and never five minutes. The 5 s begin again when the doubt ends, since the last beacons come up to a second after the first.

## The questions for separate machines

One busy machine cannot hold 10,000 hosts that restart together, so these go to 24:

1. How soon are 100 hosts given up that die in the middle of such a restart, and is any live one given up with them?
2. Do 1,000 drains at once all commit, and what do a member's death, dead hosts and a site that is cut off cost at their peak?
3. How many drains does a far roll keep under way, and can one member alone answer the whole fleet?
4. With 600 real agents, how far are a wave and a roll from their least time, and does any write get lost under those faults?

[bench/fleet.md](../bench/fleet.md) has the answers. No member's socket dropped a beacon in any case, with `net.core.rmem_max` at 4 MiB. Debian's default of 208 KiB was not tried.
With all 9,900 hosts on one member, the thread that hears them took 3% of a core. No run was made without beacons, so what they cost the hosts and the network is not known.

## What went wrong

- The first name was *pulse*, which a loan already has for a class. Only the simulator includes both headers, so the programs linked without a word.
- Hollow hosts crashed when they were asked whether they were empty, and had since hosts got disks. No test runs them.
- The first look at the lone member blamed one thread that `top` showed at 100%. A profile had no sample of it. The work is spread over gRPC's four pollers and the calls' threads.

## What stands in the way

1. **The dead were given up after 5.2 to 9.5 s.** The likely cause is `excuse`: a call that a host sent before it died counts as a sign of life when it leaves the queue, up to 4 s later. A host with beacons needs no such excuse. That was read in the code, and not tried.
2. **A member that is alone and short of processors is never caught up with.** Hosts send their heartbeats at the same rate however late the answers are. Why the member then gave up even the hosts that kept dialling was not traced.
   A crowded member could ask hosts whose beacons it hears to beat more slowly. There is no test of this, since it takes thousands of hosts.
3. **A restart of all agents still takes about 40 s,** for 13 calls each, with the members' machines computing for 60 to 65% of the time. Only fewer calls will shorten it.
4. **A turn of a roll waits between its steps,** for 6 s near the runner and 28 s in the far roll. How much of that is the runner's step, and how much round trips, was not separated.
5. One drain of 2,000 was refused because its destination closed the connection, and was not tried again. Its machine was starved, and the cause was not traced.
