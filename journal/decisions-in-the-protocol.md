# Decisions go back into the protocol

**The problem.** The exploration runs the protocol's machines, and not the two ends around them. A round of fixes had put six decisions into those ends, one of which kills a copy that has leave. A review of the design listed them. Only scripted scenes tested them, and real guests' loans and prepared copies were about to be built on top.

| was | is |
| --- | --- |
| `Destination::end_silent_guests` killed a copy. | The end reports `Held`, with how fresh the source's word is. `loan` orders `Kill`. |
| `Destination::registry_request` turned a `List` into a `Read`, or into nothing. | `destination_commit::request` has the one rule. `link` says whether the source is still in touch. |
| `hold_list` delayed etcd's answer, and added to it. | It is the state `Checking`, with the effect `Call` and the events `Answered` and `Silent`. |
| `Source::step` dropped etcd's answers while the destination had no etcd. | `PeerRegistry` sets a fact, which two rules read. |
| `watch_those_without_loan` recalled guests by its own counter. | The end reports `Stalled`. `loan` and `copy` choose and count. |
| `take_back_refused` started a VM. | `word` asks for `TakeBack`, and orders `Reinstate`. |

The ends still measure. `Pulses` says who is silent, and `Clients` times when clients are sent home or turned away. We left that timing outside the machines, since it decides neither where a guest executes nor which reply leaves, and the exploration has no clients that wait. `destination.cc` went from 699 lines to about 410.

One rule changed as two became one. A destination that had lost every guest wrote an empty list between two links. It now holds that back too, for at most 3 s.

## What the exploration found

With `Reinstate` in it, its check of P9 failed at once: the source's verdict was `committed` for a VM that then ran at home. The report hid that, but the verdict was wrong. A cancel without a word now has the verdict `kUnconfirmed`, and the check allows `committed` beside a quarantine only if the destination's word is in etcd.

## What it costs to explore

A process can now stop at either call, be found silent, and be killed on the source's word, and the link can be reset while a list is held back. The table has the worlds of `TheCommitOfOneGuest` with up to three faults.

| model | worlds |
| --- | ---: |
| Before, with a guest that was silent only as the list came | 1,441,006 |
| A process may stop at any answer of etcd's | 2,464,150 |
| Only at those that lead to a call | 2,460,732 |
| And one that is killed is then like one that has died | 2,092,468 |

We had guessed that the second step would gain most, and it gained nothing. It was needed all the same, since a guest that was stopped at a retraction was never called again, and the model went round in circles.

With four faults there are 12.4 million worlds, where there were 7.5. A profile showed 35% of the time in the allocator. Single runs of `TwoGuestsThatCommitTogether` on a busy machine took 20.2 s of processor time as it was, 17.3 s with a larger `tcache_count`, and 15.3 s with jemalloc. Copying each world over one that is no longer needed, with a cheaper hash for each field, took 13.4 s and needs no library. We did not time those two changes apart. `TheCommitOfOneGuest` took 151 s before all this, 252 s with the new faults, and 177 s now, each in one run beside other work. `OneGuestWhoseRoundIsAborted` has exact timers, and went from 2.9 to 8.9 million worlds. It has 6.2 million now that a process stops there only as the list comes.

## A copy's state

Six standings and four marks were written in nine files. They are now read as one variant of eight states, and `copy_state::change` alone writes them, in an order that leaves the old state or the new if the agent dies. Its table stops the agent at a change that must not happen. A copy that is gone ignores changes, since orders for it may be on their way.

We kept the bytes as they were and derive the variant from them. To store the variant itself would have needed a new layout, and a new agent could not have adopted the running guests of 0.1.0. `Activity` stays apart: it says which command or migration has the VM, and does not outlive the agent.

## A test that went by the phase of a tick

`HeldReply.KeepsNoClientWaitingForOverASecond` bounded a known defect at 1,500 ms, and began to fail with 1,516 ms when other changes shifted the simulator's dice. We ran the scene 500 times on each of two builds, with other dice and its start put off by 0 to 50 ms.

| build | least | mean | most | runs over 1,500 ms |
| --- | ---: | ---: | ---: | ---: |
| 0.1.0 | 1,446 | 1,478 | 1,538 | 96 |
| now | 1,447 | 1,486 | 1,540 | 152 |

So the bound had never held. The test now runs at ten phases. The quickest must be under 1,475 ms, as an independent check advised, and each under 1,545 ms, which is 7 ms above the worst of 0.1.0. Our first choice was 1,530 ms, from only 30 runs with the same dice, and one phase failed it. That check found a mean of 1,481 ms for 0.1.0, with yet other dice.
