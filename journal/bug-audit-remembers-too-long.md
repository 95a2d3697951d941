# The audit trusted a hash from before the handover

An independent check of 411e67d reported it.

**How it showed.** In `rest:damage_before_a_second_handover_is_committed`, a post-copy was paused, a bit of a shared frame flipped on the
destination, and the VMs were handed over again. The migration committed with no mismatch, and both VMs were damaged. The same happened
with no pause, if the bit flipped between the handovers of two VMs that share the frame.

**The cause.** `Audit` remembered a shared frame's hash for the whole life of the frame, across loans and VMs.

**The fix.** A remembered hash counts only for the VMs that had been handed over when it was taken. This holds on both hosts.

**Tests.** `LateDamage.ToASharedFrameBetweenTwoLoansIsFound` and `LateDamage.ToASharedFrameBetweenTwoGuestsHandoversIsFound`, in `tests/sim`.
Both commit without the fix.

**The cost.** Processor time on both hosts. VMs that are handed over together still share one hash of a frame, but in a relay each VM's
shared pages are hashed anew. We have not measured that at full size. No format or message changed.

**Checked.** An independent check only read the fix, and found no way to break it.
