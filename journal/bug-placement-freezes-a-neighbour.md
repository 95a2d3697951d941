# A drain filled one neighbour beside an empty one

**How it showed.** An independent check of Caravan as operators run it ran a plain drain, after which all 20 VMs of the chosen host waited for memory (`field:placement-freezes-a-neighbour`). It was known as K21.

**The cause.** Placement preferred the fewest bytes to send, and ignored growth.

**The fix.** It goes by [the room that is left after growth](placement-and-growth.md). It came with [the refused work](refused-work.md).

**The test.** `test_a_drain_leaves_room_for_growth_and_warns_of_a_tight_fit`.

**What it cost.** A template is sometimes sent where it need not have been.
