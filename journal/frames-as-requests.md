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

## Steadiness

The 15 tests that CI runs passed 20 times of 20, six at a time, on 32 cores at a load of 80 to 120. They take about 170 s of one worker. The others have the mark `thorough`.
