# Fewer turns at the host's lock for a crowd

## The problem

[four-thousand.md](four-thousand.md) left three things. The link idles for 2 s while maps cross. Checkpoints crawl while half of the processors idle, so the loans fail. And the source holds its lock for up to a second while it gives memory back.

The first two have one shape: a single thread carries thousands of small messages, and for each it waits for the host's lock. More processors cannot help it.

## How it was measured

1c90eec8 has timers in the lock, and a switch for each change to the maps and the way back. The runs are `sandboxes` at 1/128 with `--rtt 0ms`: 1,000 guests, which write as much as at any scale.
**The machine had 32 cores and a load of 60 to 210, so only the counts mean much.** Drains of the same case took from 5 s to over 13 s. The first tries with 2,000 and 4,000 guests failed at a load of up to 500, before or during the drain.
**No goal has been measured again.**

## Where the way back spends its time

This is the source's one thread for checkpoints and digests, without the changes, from the first handover until the end or the first failed loan.

| | first run, 8.5 s | second run, 1.6 s |
| --- | --- | --- |
| It waits for the host's lock | 38% | 43% |
| It wakes the guests that have replies, after it has released the lock | 21% | 20% |
| It holds the lock | 10% | 10% |
| Checkpoints in a message | 9 | 11 |
| The ticks hold the lock, in another thread | 23% | 21% |

A message takes two turns at the lock, and each guest's digests take another. Nobody had counted the waking. A guest that wakes may take the waker's processor.
That this also explains the quiet machine with 4,000 guests is a guess.

## What was tried

**None of these is in the tree.** The runs are in 6bbc3436, the waking thread in b85daf02, and the memory's thread in ef197fcf. The simulator never ran them.

| change | what it gained by itself |
| --- | --- |
| A link takes a *run* of up to 64 maps or digests in one turn. The sender doubles its runs while the link waits for it. The receiver gathers what has piled up in its socket. | While the maps crossed, the destination's streams took 24 and 22 turns, against 1,005 and 922. The source's took 393 and 579, against 2,244 and 1,969. The maps had been sent 0.29 and 0.24 s after the acceptance, against 0.47 and 0.41 s. In six later runs with the change that was 0.07 to 1.8 s, as the load went. |
| More than four guests are woken by a thread of their own. | The way back's thread spent 4 and 24 µs on waking for each checkpoint, against 39 and 106, in the runs that committed. |
| Memory goes back in a thread of its own, with no lock held. Only a taker of the very frames that are being given back waits. A store file's space still goes back under `frames_lock`. | Not measured. The long holds showed only after 4,000 guests. |

Later the load fell to between 18 and 28, and 2,000 guests at 1/128 ran in turns, twice each way. From 9 to 22 s of the processors were stolen in each drain.

| | with runs and the waking thread | without |
| --- | --- | --- |
| The maps have been sent, s after the acceptance | 0.07, 0.07 | 0.20, 0.11 |
| The drain, s | 3.80, 3.04 | 3.68, 3.02 |
| A client's longest wait, ms | 316, 244 | 335, 427 |

**So no drain has been shown to be shorter.** No loan failed in these, and they were not verified. One drain of `sandboxes` at 1/16 with all three changes was, on the busy machine.

Pages follow the maps. We tried to make the maps quick, since an order that mixes the two would make a slower link late to be ready.

## What else was considered

- **Several maps or digests in one message.** That changes the wire, which 0.2.0 speaks. Runs do not.
- **A message of checkpoints that grows with its line** (0ae403ca). The credit follows what the lane has carried, and the messages follow the credit, so a lane that waits for locks keeps its messages at 16 pages. With it a message had 17 and 9 checkpoints, and without it 4 to 23 in the runs that also had the first change. That shows nothing. It may matter with 4,000.
  The earlier try at larger messages could not have gained much: the digests' share grows with them, and each of those took a turn.
- **Only one background thread may sleep on the lock.** `X_FAIR` in the experiment does that, and was never run.

## What stands in the way

Both goals are missed. The times are those of [four-thousand.md](four-thousand.md), from a quiet machine.

**`sandboxes` takes 2.13 to 2.39 s, where the goal is 2 s** and the floor 1.26 s. In a run of 2.14 s the link was held up for 0.37 s by the survey and the maps, the copy converged at 1.67 s,
and the handovers, the audit and the commit took 0.22, 0.10 and 0.15 s. So the copy itself is near its floor, and 0.84 s go on steps that take the 1,000 guests one by one while the link idles.
The runs above would save 0.04 to 0.13 s of that with twice the guests, and 160 handovers in a tick lengthened the stall to 135 ms ([slow-hosts.md](slow-hosts.md)).

**4,000 guests take 12.4 to 15.4 s, where the goal is 9 s, and stall for 1.5 to 2 s.** Their floor is 5.1 s.

- The link is all but idle for the first 3 s, and the copy converges at 9.3 s. So even a commit that took no time would miss the goal.
- Their loans fail. Their clients make 20,000 requests a second, and one thread takes all checkpoints, which waits for the host's lock for two fifths of its time. The ticks are the largest holder, and about half of that is `Exporter::harvest`, which visits every guest.
  Without any loan the drain took 10.6 s and stalled for 1.4 s.
- At 64 handovers in a tick they need over 0.6 s to leave, and longer ticks stretch that.
