# Policy that can be tested

## The problem

The *policy* is whatever decides how long a drain takes and how much its guests notice: which pages go
next, who is lent when, and who is slowed. It cannot break a promise, so the simulator's oracle had nothing
to say about it. With the credit's control inverted, or the throttle removed, every test passed, and only a
benchmark run by hand would have told. Nor could it be tested alone. The planner read guests' control blocks
and filled the sender's messages itself, and the credit was a few fields of the class that takes checkpoints.

## Figures in, decisions out

`src/migration/policy` now includes nothing of guests, frames or the transfer. Its numbers are all in
`tuning.h`, each with its reason, and each part has a table of cases beside it.

| part | takes | gives |
| --- | --- | --- |
| `planner` | a `Situation`: the link's rates, and each guest's place, backlog and rates | the guests to hand over and to recall, and pre-copy's ration |
| `page_order` | the same, and the guests that are being copied | where the next message takes its pages from, and its size |
| `throttle` | the ration, and what each guest has added to the backlog | what each may still write |
| `credit` | how long checkpoints wait in line | what each lent guest may owe |
| `checkpoints` | what a guest has done since its last checkpoint | whether one is due, when a message is full, and the frames for staging |
| `admission`, `growth_watch` | frames, and rates of growth | whether the group fits |
| `link_gauge`, `return_gauge` | counts of bytes | the link's rates |

The planner used to pass each guest through four lists, in one direction. Now it remembers only the wave that
it has chosen, and reads where each guest is from the `Situation`. So a guest that comes home from a loan
is simply one that waits again.

The planner is asked once for each message, and a group may have 1,000 guests. So the `Exporter` does not
build the `Situation` anew each time. It brings the rates up to date on each tick, and a backlog when it takes
pages from it. The list of places to take pages from ends as soon as it would fill the message. We did not
time this.

To see that behaviour had not changed, we ran the simulator's first 200 seeds before and after. In 197 every
thread had every turn at the same instant. We did not trace the other three. The order among guests that tie
is the likely cause, since it now goes by their numbers and not by the history of a list.

Writing the tables showed one fault. Before its first measurement the planner took the link for one page a
second and the source for full, so for a moment the status gave an absurd time left and a false strategy.
It now gives neither until it has measured.

The transport's own decisions, which are the receive window, the congestion control and the number of
streams, are still in `src/migration/transport`, beside the socket options that they set.

## Outcomes in simulated time

Tables show that each rule does what it says, but not that the rules add up to a good drain. So
`tests/outcomes` runs whole drains in the simulator and gives the benchmark's figures: time over the floor,
the longest wait of a client, and the least share of its work that a guest kept. It reads the benchmark's own
scenario files.

```
build/test/outcomes_test                                      # what CI runs
build/test/simulate-drain scenarios/heavy.toml --mode precopy
build/test/simulate-drain scenarios/lumenfield.toml --mbit 1000/400 --rtt 30ms --at 1s=cut --at 2s=1000
```

The seeds' wire would not do for this. There, bulk is sent only when the wire is idle and urgent messages never
wait, so a full link delays nothing. A wire may now have *queues*: bulk waits in its socket, everything waits
at the bottleneck, and what is queued slows down or speeds up when the rate changes. The hold-ups that
the simulator gives threads to bring out races are turned off. The seeds use neither, and 300 of them replayed
exactly as before.

The figures are close to those of real processes, although the drains are far smaller. The real ones are
from [relay.md](relay.md) and [credit.md](credit.md).

| case | simulated at 1/256: over floor, worst stall, work kept | real |
| --- | --- | --- |
| lumenfield | 1.022, 7 ms, 100% | 1.03, 7 ms, 100% |
| by pre-copy | 1.178, 6 ms, 100% | 1.18, 15 ms, 100% |
| by post-copy | 1.009, 5 ms, 60% | 1.016, 16 ms, 67% |
| at 300 Mbit/s (simulated at 1/512) | 1.135, 29 ms, 97.3% | 31 ms, 97.3% |
| heavy | 1.035, 29 ms, 92.6% | 38 ms, 93% |

**Where they differ.** Computing takes no simulated time, and of TCP there are only its queues: no loss, no slow
start and no windows. In particular one direction's acknowledgements never wait behind the other's data. With
400 Mbit/s on the way back, simulated lumenfield took 1.024 times the floor and kept 77% of its work, while a
real drain on such a link is known to take much longer. So the harness can judge a planner, but not the transport.

CI runs seventeen drains at 1/512, and those of [way-back.md](way-back.md). Each limit lies a little beyond
what three seeds gave.

## Bugs that only outcomes catch

Each row is one of CI's cases, at seed 1.

| planted | case | sound: over floor, work kept | with the bug |
| --- | --- | --- | --- |
| The credit's control is inverted | lumenfield, 400 Mbit/s, 30 ms | 1.125, 98% | 1.181, 58% |
| The throttle slows nobody | heavy by pre-copy | 1.547, 91% | 1.986, 96% |
| Relay lends everybody | heavy | 1.053, 92% | 1.035, 42% |
| Pages go hottest first | lumenfield by pre-copy | 1.208, 100% | 2.558, 100% |

We expected an inverted credit to show as long stalls. It does the opposite: there is no line at first, so the
credit shrinks to its least and stays there, and the guests lose work. Two of the four bugs improve one of the
three figures, which is why every case has a limit on all three.

One case speaks against the throttle. Uniform by pre-copy at 300 Mbit/s takes 2.30 times the floor with it and
keeps 64% of the work. Without it, pre-copy gives up and finishes as a post-copy, takes 2.09 and keeps 90%. The
default mode does not pre-copy such guests, and we have left that as it is.

## All the planted bugs, after the protocol was rewritten

All 36 were caught. A seed below 3,000 caught 31 of them, and the outcomes caught the four above. The last is
`unvalidated-checkpoint`, which only the scripted tests can catch, because no seed damages memory. The ten in
`src/migration/protocol` were run just before the hypervisor's boundary was put in, and the others at a3593a3.
Those ten were also tried against the exhaustive exploration.

| planted | seed | a scripted test fails | the exploration fails |
| --- | --- | --- | --- |
| commit-without-leave | 1 | yes | yes |
| abort-alone-after-leave | 5 | yes | yes |
| freed-unconfirmed | 5 | yes | yes |
| lease-from-the-answer | 1747 | no | yes |
| resume-before-lease-ends | 52 | yes | yes |
| gives-way-after-leave | 1864 | yes | no |
| aborts-for-a-lost-link | 786 | yes | no |
| never-takes-back | 9 | yes | no |
| stopped-for-etcd | 12 | no | no |
| timeout-only-while-copying | 189 | yes | no |

The last three only make something late. `gives-way-after-leave` is planted for one reason to give up, which is a
full destination. But `aborts-for-a-lost-link` loses a VM, and the exploration ought to find that.
