# An order that had been repeated was only half undone

**How it showed.** An independent check of the API repeated a pause whose answer was lost, with the same id. `UndoOrder` succeeded, and the VM stayed paused.

**The cause.** The repeat was remembered as a second order, and the undo took only the first.

**The fix.** It takes every order with that id.

**The tests.** `test_an_order_that_was_repeated_is_undone_as_one`.

**What it cost.** Nothing.
