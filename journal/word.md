# One rule for ending a copy

## The problem

An independent check of f70948f destroyed VMs in three ways, all after the commit had won.

1. A guest died on the destination while etcd was taking the list of arrivals. The destination confirmed it all the same, and the source freed the only copy.
2. A guest died while etcd was away, and then the source crashed. The destination had decided to give the group back, wrote an empty list, and ended the guests that were whole.
3. The destination stood still for 11 s just after it had pinged its guests, took their silence for death, and ended them all.

Each earlier check had found a loss in the same place, and each fix had added a state or a field. The exploration and the simulator excused these
losses by the same reasoning as the code, so they agreed with it.

## The judges came first

Both judges were given one rule, and their excuses were deleted. **Once `commit` has won, a host ends a whole copy only on the other host's word that it has that
guest alive, and that word was true when it was sent.** They were written by somebody other than the author of the protocol, and run on the old one.

| judge | commit | what it found in the old protocol |
| --- | --- | --- |
| The exploration | 313c368 | All three losses, and two variants. Two guests and two faults sufficed, in 562,333 worlds. With one fault it found that every take-back ended the destination's copies on the list alone. |
| The simulator | 5ec2b0d | All three losses, as scripted tests. Of 3,000 seeds, 154 failed: 90 ended a copy without a word, 59 gave a false word, and 5 showed a fourth loss. |

The fourth loss was on the source. A lent copy whose process was still exiting when it came home was taken for a resident that had died, though its memory was whole.

## What was built

- **The word is the same at both ends** (`protocol/word.cc`). Before, only the destination had one, and it ended its own copies on the source's list.
- **Lists and words are worked out afresh.** The protocol is given a *look* at the host's guests beside the time, so it keeps no set of living guests that could go stale.
- **There is no ping.** It was there because a killed process can take seconds to exit. But the kernel shows a pending `SIGKILL` as soon as `kill` has returned, so
  `is_dying` reads that from `/proc`. A frozen guest is simply alive. This removed a state, a timer, three methods of the hypervisor's boundary, and the third loss.
  Our first version missed the moment between a process's taking the signal and its being marked, which a test met in 1 look of 200.
- **Only the source takes a group back.** A destination that lacks a guest holds its list back while it has a link, and otherwise lists all that it holds.
- **Recovery is the protocol.** A `Settlement` runs it without a link, after a restart and after a migration's end. The agent used to decide by itself when to wait, what to quarantine
  and what to answer. One of those decisions was a timer, after which a source that had come back empty wrote `abort`. The source now records in etcd that it gives leave,
  in the write that it made anyway, and an empty source that finds that record proposes nothing.

## Options

| option | result |
| --- | --- |
| Patch each loss | Not built. It is what had been done before. |
| One key, the list without the outcome | Not built. An earlier model of 27 million states showed that it parts groups more often, and is not much simpler. |
| A destination that refuses the whole group when one listed guest dies | Not built. It would keep the group whole under that fault, but the refusal of a living guest must outlive the agent, and a crash of the source would then need an operator. |
| The word before the list | Built in the protocol and the exploration (db6b8a2 and 4039f38), and not kept, because it is larger. [exploration.md](exploration.md#the-word-before-the-list) has the figures. |
| A refusal that counts over the link | Built first, and wrong. The destination could crash before it had written the refusal, and etcd's account then said `committed` of a guest that ran at home. It now counts only in etcd. |

## What the checks found in the new design

A review, the two judges and an independent check with real processes found these before it landed.

- A VM that was revived on its source had the very record of one that was taken back, so a destination that returned ran it too. A revival now skips an epoch.
- A guest was set free before it was marked as a resident. If the agent was killed between the two, the next one could refuse a guest that had acknowledged writes. The mark now comes first.
- An old migration's word could end a later migration's quarantined copy.
- A source with one copy in quarantine and another to take back read etcd for ever.
- A source waited 1.5 s for a list that it had been told was held back, while a resident of the destination waited for frames.
- A lent copy that came home while its second process was starting was lost if that one was killed too. One seed in 24,000 showed it.
- A copy that died in quarantine on the destination kept its frames and its record for ever.
- A report named the source as the host that might have the only copies when it was the destination. Another let a drain exit with 0 after both hosts had lost the VMs.

## A million seeds

At a5b23f7, 232 of a million fresh seeds failed. These were the causes in the system, beside those above.

| what failed | cause | rule |
| --- | --- | --- |
| A report said that a VM ran on the destination while it was being revived on the source. | A revived record looked like that of a VM that had gone. Had etcd's answer to the revival been lost, **the only copy would have been discarded**. No seed did that, but a scripted test does. | A VM whose record names this host has not gone. |
| A copy stayed in quarantine, and a resident waited, although the word had come. | A word over the link was dropped if it came after the list, named only some guests, or was read as the link failed. | A word holds for good, whenever it comes. |
| A round stayed open for ever. | A new agent on the destination gave its word on the last round alone. | It gives it on every round that is open. |
| A guest was silent for over 1 s on a short path. | A first heartbeat that met an outage bought a lease of 1.5 s. | A path counts as short until a second round trip is over. |
| A source that woke from a freeze gave leave, and was in doubt without etcd. | It acted on an answer that was 7 s old. | No leave is given once the lease has lapsed. Merely ignoring the answer went round in circles in the exploration. |
| A guest without a loan stood still while etcd was away. | `Abandoning` had no timer. | It has that of `Recording`. |
| A drain of ten guests took four minutes. | On a way back at the edge of starvation, each moment of relief began the minute's patience afresh. | Relief counts only for as long as it lasts. |

The judge was wrong in five places. None of them concerns what may end a copy.

- It held a new agent to a word that only its predecessor had heard.
- It gave a resident 2 s to wait even while the destination held its list back, as it must, for a source that was silent or had no etcd.
  A silent source now adds the 3 s after which the link is given up, and one that has a link but no etcd is waited for.
- It counted a guest's stall before the leave and its stall after it as one. P10 bounds the first and P4 the second.
- It took a cut stream of a new link for the cut of the last link's stream going on.
- It judged a copy by its guest's latest migration, when a host that had stood still was only just taking the leave of an earlier one.

With those changes, at b284c63, 5 of the million seeds from 300,000,000 failed. None of them shows a lost copy, and [open.md](open.md#seen-before-and-not-since) lists them.
The run used the code of that commit but for one `this->`.

## Size

The aim was to end no larger. That was met for states and for fields, and missed for lines.

| | f70948f | now |
| --- | --- | --- |
| States of the commit, on the source and the destination | 9 and 5 | 8 and 4 |
| Timers that decide anything after the leave | 5 | 2: the lease, and the wait before the source lists |
| Fields in etcd beside the outcome | 5: `vms`, `ceded`, `missing`, `answered`, `lost` | 5: `vms`, `by_source`, `alive`, `refused`, and the record of the leave |
| Notes beside a guest | 3 | 2 |
| Lines of `commit.{h,cc}`, `requests.cc`, `migrations_recovery.cc`, `outbound.cc`, `inbound.cc` and `arrivals.cc` | 1,436 | 1,359 |
| The same with the new `word.{h,cc}`, `settlement.cc` and `custody.h` | 1,436 | 1,645 |

The new lines are mostly what the old code lacked: the source's word, the destination's quarantine, and the refusal. About 60 of them came from `source.cc` and `destination.cc`.
The next thing to delete is the state `Abandoning`, whose abort could be part of the write that opens the next round.
