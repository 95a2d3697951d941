# A peer that lived was taken for dead

An independent check of 411e67d reported it.

Cases: `clients:a_dial_that_half_succeeds_is_taken_for_the_sources_death` and `clients:a_link_that_is_replaced_is_taken_for_the_sources_death`.

**How it showed.** A drain whose source had lost etcd aborted as its link came back, with the reason that the source showed no sign of life.

**The cause.** A peer is taken for dead if its connections were reset and its sign of life has lapsed. But a peer that lives closes connections too, when a dial fails half way and when it replaces a link.
A host even took its own closing of the old link for a reset.

**The fix.** A reset counts only on a link by which the peer has spoken, or on the first, and only once 3 s have passed without a new link. A host gives a link up before it closes it.

**The tests.** `Waiting.ADialThatHalfSucceedsIsNotTheSourcesDeath` and `Waiting.NorIsALinkThatIsClosedJustBeforeTheNextComes` failed before the fix.

**The cost.** A dead peer is given up no sooner than 3 s after its reset. One that dies before its first message on a new link is waited for until `--resume-within` has passed or its agent has restarted. The VMs run at home meanwhile.

**Checked.** An independent check read the fix and ran fresh seeds of the simulator over it, and found no way to break it.
