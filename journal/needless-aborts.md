# What ends a drain, and what is waited out

## The problem

An independent check ran 602 drains on shaped links. In 26 the source proposed `abort` because a lease ran out after its leave, and two of those
had met no fault. Four draws from the range did the same at a cut, and three more were refused for a cut before their first connection.
A path whose round trip had grown by 250 ms could not be dialled again. And a peer whose heartbeats went on could hold a drain up for ever before the copy.

## At the commit

- **The abort of a round ends only that round.** With `--commit each` a round has a record of its own, so its guests go home and join a later one.
  That needs one more rule. Leases belong to the migration, and used to stop with the abort. Now they go on, so a guest that is recalled in spite of its leave takes no more of them.
  It keeps its copy until etcd says `abort`, since a recall may also follow a take-back, after which only a word may end a copy.
- **No leave is given on a lease with under 200 ms to go.** The guests come home, from where they can go again.
- **On a path of 10 ms or more the source waits 1.4 s beyond the lease** before it proposes `abort`. That makes 3 s at most, and with the wait for a list it is still within the 5 s of P4.
  On a shorter path P4 allows only 1 s, so nothing has changed there.

| option | why not |
| --- | --- |
| Try the whole group again too | Its outcome is the migration's own key. It would have to commit in numbered rounds, which changes every record and report. |
| Propose `abort` only once the link is lost | With a round trip of 1.5 to 3 s the link stays up and no lease is granted, so guests could stand still for ever. |
| Keep the answer of etcd, and give leave at the next renewal | It needs a state, and the answer goes stale. A lease that is so nearly over usually lapses. |

## Dialling

Later dials had little time only because the migration's end waited for one that was under way. The dial now has a thread of its own, which the end does not
wait for, so every dial has the same 3 s. Doubling the time after each failure would have brought that wait back in every long cut.

A first dial that gets no answer suspends the migration, as any other lost link does. One that is turned down, as by a host whose agent is dead, is still refused at once.
So is a silent host as soon as etcd no longer shows it alive. A link that never comes is a refusal, since nothing has begun.
The destination may or may not have heard an earlier call, so a call says whether it is still for the first link.

The MTU is blamed only if a new link came up and was lost again with nothing landed. We first missed that with TLS such a path already stalls the handshake, so that counts too.
Nothing is due to land in a paused migration, so any link counts for it, and each cut has its own `--resume-within`.
At first that held while a migration waited for etcd too. Seed 3212 then showed a link of 50 ms, in a round that was in doubt, keeping the destination's frames for a second wait.

## Before the copy

The watchdog of the copy now runs in every phase, and starts afresh in each. What is left is the guests to survey, then the one answer to the offer, and then the maps to send and the guests to boot.
