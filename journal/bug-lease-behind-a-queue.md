# A new link took an old queue for a long path

An independent check of 411e67d reported it.

Case: `endings:lease_grows_on_a_trickling_link`.

**How it showed.** On a short path whose way back had fallen to 160 kbit/s, VMs were silent for longer than the 1 s of P4.

**The cause.** The link was lost, and made again while its queue still stood. The new link had forgotten the last one's round trip, never saw the path empty, and so got the leases of a long path.

**The fix.** The shortest round trip of earlier links stands. To keep it for good would mean that no VM could be lent on a path that has really grown, and to keep it for 15 s, as 09f7980 did, fails on a longer trickle.
So a longer round trip is believed once it has been a floor for 15 s: none was over an eighth below it, and one came within an eighth of it every 3 s. A queue swells and shrinks, and a path does not.

**The tests.** They are in `src/migration/liveness_test.cc`. The case held, with a longest silence of 0.99 s on a busy machine.

**The cost.** After a path has become much longer, leases stay too short for it for at least 15 s. Meanwhile VMs either wait at home, or are lent and recalled in vain: an independent check saw eleven stops of 0.73 s in 10 s. A queue that holds perfectly steady for that long is still taken for a path.

**Checked.** An independent check only read the fix, and found no way to break it.
