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
