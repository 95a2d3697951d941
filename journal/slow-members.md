# A member that is slow, and a host that is far

**Problem.** If each sync of the leader's disk took 400 ms, no drain committed, and `etcd status` said "healthy". At 800 ms every command failed. A disk that hung altogether did no harm,
since etcd then elects another leader. The same kind of fault has other forms: a member that is parted from its peers behind a balancer, or whose clock makes it refuse a sound certificate.

## Who gives up the lead

| option | why, or why not |
| --- | --- |
| The leader times a write, and gives way after a few slow ones | It is the least code. But under a slow leader every member's write is slow, and so it is on a disk or a machine that all three share. The lead would go round for nothing, and no cause could be named. |
| The member times a sync of its own beside etcd's folder | It misses whatever slows only etcd's process, such as its cgroup's limits. |
| **Each member times a write each second, reads etcd's own figures for its syncs while that is slow, and compares itself with the others** | A member is at fault only if another is four times as quick. |

Only the third was built (`member/pace.h`). A leader whose writes are slow for no cause on its disk gives way too, with a growing pause, since only another leader can show whether its link is at fault.
The timing costs one entry in etcd's log each second for each member. A lone member makes none.

The first version waited for three slow timings, and paused for five to ten seconds after a handover that had timed out. With syncs of 800 ms, one command of 45 then still failed, ten seconds after the fault began.
It now gives way after two, and tries a failed handover again at once. The first version also asked its own etcd who the other members were, so a member whose etcd was frozen never found itself slow.

## How callers keep away

| option | why, or why not |
| --- | --- |
| A slow member refuses every call | A caller that can reach no other member would then fail, where it had only been slow. |
| It passes calls on to another member | That needs a second way to say who is calling, and does nothing for a member that is parted. |
| It names the other members in its refusal | Behind a balancer they may be out of reach, and `--etcd` would no longer say whom a command talks to. |
| **A caller says that it has another way, and only then is refused** | It costs one round trip. A caller with one URL tries up to four new connections, and a name's other addresses. |

One member's refusal of a person's certificate now stands only once a majority agrees, or no other answers.

## A failed handshake

gRPC 1.51 reports "certificate verify failed" whatever was wrong, and only a closed socket if the server refused the client. So after such a failure the caller makes one more handshake with OpenSSL, verifies nothing, sends nothing,
and looks at the certificate that it is shown (`security/handshake.h`).

## A far host

The 1.5 s for an agent's answer included three round trips of connecting, so a host that was 400 ms away was `unreachable`. A longer fixed limit would have slowed every listing that meets a frozen agent.
A host's kernel answers TCP while its agent is frozen, so a caller whose connection is not up after 200 ms times a bare TCP connection, and allows five of those round trips more.
At 600 ms, on a busy machine, the hosts were `ready`, and a drain of 23 MiB committed: 3.7 s for the migration, and 16 s for the command.

## An election, and "busy"

A destination has 2 s to read the registry, since its source bears only 3 s of silence. It now hangs up instead of refusing, three times at most, and the source dials again as after any lost link.
That needed no new message. The first version called a dial the migration's first whenever nothing had been heard yet, even while a silent link was still up. In one seed of 1,500 such a dial came through after the commit,
the destination took it for a new migration, and the source took a VM back against P3. A dial is now the first only if no link is up, and never for a migration that has committed there. 4,000 seeds then passed. A source repeats the opening of its migration for up to 6 s.

A heartbeat that was answered "busy" counted as an outage, which suspended 731 of 926 drains in a review. It no longer does.

## How long a dead host is believed

The promise was 5 s, and the guide had weakened it to 11 s if the host's member fails too, and to 30 s for a crowd. A member that goes on hearing most of its hosts, and sees none of the crowd return, now gives the crowd up after 5 s.

The other two cases cannot be had together with "no live host is given up". A host whose member dies at its last heartbeat needs 1.5 s until the next, a second to miss the answer, and at 600 ms another 2.4 s to reach the next member.
If the leader has died, nothing can be written for a second or more besides. And an agent that waits in a queue of thousands of handshakes sends its member exactly what a dead one does.

Figures were stored ten at a tick, so above 200 hosts a member they were older than the promised 10 s. A tick now stores all that are due, in one write.
