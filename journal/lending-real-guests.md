# Lending real guests

## The problem

A QEMU guest stood still from its handover until its whole group had been audited and committed, so its pause grew with its size and with the group's. Commit 09f7980 had loans.
But its guests waited for the agent before each first write, and the agent read QEMU's memory under the host's lock. The keeper has also been given trials since.

## The audit, without asking first

P1 compares each page as it was handed over, and a lent guest starts to write at once.

| option | why, or why not |
| --- | --- |
| The keeper asks the agent before each first write, as at 09f7980 | It puts a round trip between processes into each of a waking guest's first faults. A page that was only read has left its frame by then, so the agent must read QEMU under its lock. |
| The trial lasts for the whole loan | Frames never change, but every page that is touched is held twice, without a bound. |
| **QEMU takes its copy at once, and the frame is kept until the agent has hashed it** | Chosen. Splits already worked so. The new place `kTaken` does the same for a private page, within the same 8 MiB. |

These were compared on paper. On the source, the pages of a checkpoint are hashed while it is staged, when the lock is released anyway.

## Rolling back

**On the destination the QEMU is thrown away.** It may be waiting for a page that will never come, and cannot be stopped then. Commit 09f7980 fed it zeros. Now it is frozen and replaced,
and the source sends again all that it had touched. That costs more after a recall, and the next loan begins as the first did.

**On the source the QEMU is kept.** A new one would have to be given all private pages, which takes as long as the guest is large. So the old one drops the pages that checkpoints have replaced,
is reset, and loads the last state. That brings back the call into QEMU's `yank` structures.

A frame that is released after the lease has ended leaves under a stranger's MAC, so that a destination that thaws cannot draw the guest's traffic away from its home.

## Turns

The destination's heartbeats name the guests that are not ready. One stays at home until its QEMU there has mapped its frames, which keeps its size out of its pause.
At most one leaves in 20 ms, and none while [a few](real-guests-measured.md#the-drain) are loading their states or running their first 100 ms. The first version counted only the loading. A profile then put 70% of all processor time
in QEMU, and [real-guests.md](real-guests.md) had measured a gain from longer turns. What the warm-up gains by itself has not been measured.

Guests that cannot be lent take turns only with `--commit each`. If they commit together, each stands still until the last has come, so they leave at once, after the lent ones have passed their audits.

These runs are of Redis guests of 256 MiB under TCG, at 1 Gbit/s, each with one client. **The machine had 32 cores and a load of 58 to 122,** so they show little. They are from before the warm-up counted.

| guests | build | load | seconds | reported stall, median, ms | clients' longest wait, median, ms |
| --- | --- | --- | --- | --- | --- |
| 6 | without loans, three runs | 89–92 | 1.1–1.2 | 79, 113, 112 | 146, 397, 362 |
| 6 | with loans, three runs | 96–98 | 1.1–1.4 | 18, 23, 27 | 344, 297, 544 |
| 40 | without loans, one run | 82 | 7.6 | 433 | 3,255 |
| 40 | with loans, three runs | 58, 71, 122 | 7.7, 8.3, 14.0 | 70, 49, 452 | 3,144, 3,818, 5,183 |

So the pause fell, and the clients gained nothing. In the last run every guest came home once, and was lent again. No connection broke.
With the warm-up counted, one more run of 40 took 12.2 s at a load of 61, and its clients waited 4,179 ms.

With or without loans, many of those waits ended together, which pointed to one lock. A keeper punched a hole in the arena for each page that its guest first touched, before it served the next fault.
Now that trails behind by up to 8 MiB. One run of 40 then took 4.6 s at a load of 91. The reported stall was 141 ms, and the clients waited 486 ms at the median and 1,017 ms at worst.
But their waits at rest were also a third of those of the run before, so the machine was less busy than its load says. How much of the gain is the change's is not known.

Checkpoints go as whole pages, and the way back carried nearly as much as the way there. The differences of 09f7980 have not been brought back.

## Under KVM

`tests/kvm/run` boots a host with KVM inside an emulator. There a move, a loan that commits and a loan whose destination is killed passed, in 279 s. An earlier run, at a load of about 100,
failed after its first move, because a QEMU took over 10 s to start.

## A guest that dies on the source

The exploration of 4e01d59 found two defects.

**The source went on asking for `abort`.** It chose its proposal once, and repeated it for as long as etcd was away. Now it looks before each request, and asks for `commit` once it has lost a guest.
Our first mend only read etcd if no guest was left, as a restarted source does. With three faults that never ended, since a retraction may have won unanswered, and a read does not show one.

One order remains: the guest dies after the request has left, and the request wins. Take such a run, and move the death to just after etcd's write. The source cannot call the request back,
and etcd has heard nothing else of it before that write. So etcd decides alike in both runs, and a destination that is cut off from the source sees the same in both.
In the second run the guest has died at home, after the abort. A destination that kept its copy in the first would have to keep it in the second, and also if nothing had died, which P5 forbids.
The judge therefore looks at each request as it leaves.

**A leave that never arrived.** The source committed for the dead guest's sake, and waited for a word that the destination had no reason to give. A destination that hears a word for a round
which it never had now ends its migration. The source hangs up, and the destination refuses the guest from the record, as after a restart. Our first rule for that never fired, since the word counted as stale.

A guest that dies on the source before it has passed its audit is still lost, and so is one whose loan is then revoked before the leave. The policy no longer recalls one that has died.
Five scopes have mortal guests, with up to three faults, and take about 60 s of processor time.
