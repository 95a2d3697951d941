# A replaced member took its seat back

**Who found it.** An independent check of the members.

**How it showed.** A machine that had been replaced at another address booted again, and took the seat while its successor was restarting. The others' guards then counted a machine that had no seat, and one old disk undid a write.

**The cause.** Any machine with a member's name could unseat one that was not working just then.

**The fix.** Only a machine with an empty folder can take a seat that is at another address. To bring a replaced machine back now costs emptying its folder.

**The test.** `test_a_machine_that_was_replaced_does_not_take_its_seat_back`.
