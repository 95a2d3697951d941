# Heartbeats stay in the members

**Problem.** Each host renewed a lease, polled for notices and wrote its figures: about one request to etcd a second, which a review extrapolated to 9,900 for 10,000 hosts.
Leases also ended when the *members* stood still, so live hosts were called dead. The last commit with them is the parent of 0937567d.

## How members share signs of life

| option | why, or why not |
| --- | --- |
| Gossip, with nothing in etcd | It needs a new channel between members. And a host's deletion, the taking of its name and the dropping of a last template are transactions with a condition on its life. |
| Each host's key hangs on its member's lease | Few lines. But a standstill of the members ends every host, in one transaction that grows with the fleet. |
| **The key names the member that hears the host** | It is written only when a host comes, changes members or goes. Readers do not change. A member erases only a key that nobody has written since, so it cannot overrule another that hears the host. |

Only the third was built. A member has one lease of its own, so that the others take on its silent hosts when it goes.

An idle `Sync` is answered from memory. Twice a second a member reads etcd's revision, and if that has moved, replays a watch up to it. A key with a host's name in its path voids that host's answer.
The watch is opened afresh each time, which leaves no stream whose health must be judged. A revocation voids every answer, so a revoked host is heard for about half a second more, and can do nothing else.

Figures are not wholly soft. A dead host's templates and quarantined VMs are read from them, so news is written at once.
At first, mere drift also took the whole path through etcd. Now a tick writes the ten oldest in one transaction.

## Overload

At most 32 heartbeats of a member wait for etcd. The others count as signs of life, and get "busy" as an *answer*, since an error would send them on to the next member.
A heartbeat tries a second member after 1 s and not 0.5 s, because that costs a handshake and a write.

`tests/heartbeats` ran 2,000 hosts, each with its own certificate and connections, against three members. These are single runs on 32 shared cores, and the changes were not measured apart.
A host is well if its last heartbeat was answered within its interval.

| | first version, at a load of 60 to 86 |
| --- | --- |
| All are well after their first start | 33 s |
| After all members were frozen for 10 s | 16 s, and no host was given up |
| After all hosts restarted at once | 21 s |
| Writes a second, 8 s after the start | 172 |
| Cores of one member then: the registry, and etcd | 0.45 to 0.56, and 0.52 to 0.62 |

With drift in batches and the later second try, at a load of 75 to 91, the three times were 35, 20 and 29 s. After 35 s of rest there were 6 writes a second,
and a member took 0.23 to 0.28 cores and its etcd 0.05. But after the freeze 109 keys had been made anew, so **live hosts had been given up**.
The likely cause is that a member's suspicion of itself ended 5 s after most of a crowd was back. It now lasts 30 s. The run has not been repeated since.

[ten-thousand-hosts.md](ten-thousand-hosts.md) goes on from here. `tests/hollow` has replaced that program.

## Events

A key had to come after every other, so a far writer lost to each near one. It may now be 1,024 revisions behind, and a follower rereads that stretch.

## A drain's round trips

A trace of `drain --to` showed 12 calls of the command in series with the migration, and three beside it. It read one host three times before the start.
`read_ahead.h` fetches in one call what several functions are about to read, which leaves 5 in series. By that count, and not by a new timing, the 21 of `host-calls.md` are 14.
The goal of 8 is missed: the migration's own six and the connection's handshake already use it up.

## Two scripted tests that the simulator's new threads upset

Each failed for about one world seed in twenty, and the change moved seed 1 among those.

- `Stall.BeginsAsTheDestinationFreezes…` takes it that a lease of 800 ms outlasts a freeze of 550 ms and a round trip of 200 ms. That holds only just after a renewal, so it now waits for one.
- `Loan.NoGuestRunsOnADestinationThatHasGivenUp…` holds the control lane, and needs a handover before the source misses its heartbeats. A link twice as fast still failed one seed of 100, and an independent check refused that change. It now has its old link, waits until most pages have gone, and passes 300 seeds of 300.
  Holding the message sooner and allowing a longer stall were two wrong guesses, which changed nothing.
