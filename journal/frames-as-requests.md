# Real guests on today's loan: a frame is a request

## The problem

QEMU guests had a loan of their own when they were taken out in 51e53c37 ([lending-real-guests.md](lending-real-guests.md)). The destination announced the guest's MAC as the loan began,
and its keeper held the guest's frames until their checkpoint was acknowledged. Since then a lent guest's clients stay with the source, and the code that held replies on the destination has gone.

| option | why, or why not |
| --- | --- |
| Bring the old loan back beside the new one | Two loans, each with its own rules for recalls and for waits. Frames also died with a destination, so clients waited for TCP to repeat them. |
| No loan for real guests | A group stands still until its last guest has been audited: 433 ms for 40 small guests, and more for large ones. |
| **An Ethernet frame is a request in the `ClientQueue`** | Chosen. The agent's side needed no change, since it never looks into a queue's bytes. |

These were compared on paper. `keeper/port.h` has the result.

## What a network needs besides

- **Many frames get no answer,** and the source learns what the guest has had only with a reply. A bare ACK would have ended the loan after 600 ms. So an empty reply stands in after 50 ms,
  or after a second for a broadcast, which nobody waits for.
- **Switches must not learn the old way after the commit.** From the leave on, the source sends the guest's replies under a stranger's MAC. We had first meant the destination to send the last replies itself.
  That repeats those that the source has just sent, and needs a second path.
- **A full ring of replies holds the guest back,** since the keeper then leaves its frames in QEMU's socket. To drop them would cost a download a timeout at each checkpoint.
- **A copy in quarantine has a closed queue, as one that has been taken over has.** So the keeper transmits only when its guest needs no lease.

If the source's QEMU dies during a loan, its keeper ends too, and the guest has no network until the commit. We left that, since the keeper's end is how the agent hears of the death.

## Checkpoints by lines

A checkpoint took each written page whole. Now the keeper reads a page as the guest's first write opens it, compares it at the stop, and names the lines that differ, as a simulated guest does.
It keeps at most 4 MiB of such copies, and any other page goes whole. To compare with the frame would have needed no copy, but that is right only for a page's first checkpoint.

Two Redis guests of 128 MiB under TCG were on loan for 4 s, each with a client that appended and read. The limit was 50 Mbit/s, and the figure is the way back's bytes over the checkpoints. There were three runs of each build.
The machine was busy, with a load of 175 for the first row and 53 for the second, so only the bytes compare, and a longer wait also makes a larger checkpoint.

| build | KB a checkpoint | an append, median, ms | the longest wait when the destination is killed, s |
| --- | --- | --- | --- |
| Whole pages | 432, 441, 460 | 124 to 126 | 0.65, 0.90, 1.08 |
| Lines | 82, 83, 83 | 17 to 19 | 0.57, 0.61, 0.63 |

The source now needs its own QEMU for the other lines. If that has died, they come out as noise, which must not count as damage, since the guest may still commit.

## A guest whose agent is down

A guest pays for its splits afterwards, and could owe 8 MiB. So one that wrote stood still until its agent was back. Without an agent nobody else takes frames, so the guests may as well use the host's room.

| option | why, or why not |
| --- | --- |
| No limit without an agent | The cap would not hold. |
| A share that is set whenever the guest pays | An idle guest would keep a share from when the host was empty. |
| **A share that each tick sets, and that counts only once the ticks have stopped** | Chosen. The guests divide half of the room, since that may shrink between the last tick and the agent's end. |

## Pages that have just arrived

Each private page of a moved guest cost two faults when it was first written. An independent check found that a guest of 4 GiB then took 7 to 9 s to read its memory once, and 0.2 to 0.3 s
if the keeper had put the pages in place by itself. `Pager::settle_in_some` now does that after the commit. We have not repeated that measurement.

## Twenty guests

Twenty Redis guests of 256 MiB, from a template with 10,000 values of zeros, moved there and back once at 1 Gbit/s, each under a client that appended and read. No connection broke.
The machine had 32 cores and a load of 133, so only the bytes count.

| move | s | MiB sent, and sent back | MiB of frames before and after, of which 1,280 are for QEMU itself | clients' longest wait, median and worst, s |
| --- | --- | --- | --- | --- |
| To a host without the template | 3.7 | 45, 39 | 1,456, 1,465 | 0.89, 1.79 |
| Back again | 2.0 | 17, 14 | 1,465, 1,470 | 0.52, 1.06 |

## Steadiness

The first 15 tests that CI runs passed 20 times of 20, six at a time, on 32 cores at a load of 80 to 120. They take about 170 s of one worker. The test of saves came later, and also passed 20 times of 20. The others have the mark `thorough`.

## What is still to do

Disks have come back since ([disks-again.md](disks-again.md)), and a guest now outlives its QEMU on the source ([held-qemu.md](held-qemu.md)).

- A destination whose free frames are scattered can refuse a guest that fits, for want of mappings. `transfer/layout.h` needs whole free blocks, and a span for each template would not.
  Such spans need an arena that is larger than the cap. Then free frames that still have memory behind them must be given back as a span fills, or the arena's real size passes the cap.
  That changes the free list, the cap of an adopted arena and `--store-file`, and was not begun.
- A plan learns that a host cannot run a guest only from that host's refusal, so a roll's dry run does not foresee it.
