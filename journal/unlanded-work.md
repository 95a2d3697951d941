# Work that is in the history and not in the tree

Two lines of work are merged into the history without their changes, so that they can be picked later. A merge would take them for merged, so pick their commits.

## Clients stay on the source until the commit

The commits are `469a55b7..d837e46c`. Read `git show d837e46c:journal/clients-stay-on-the-source.md` for the design, the runs, the costs and the steps that remain.

It mends K45, K46 and the pipeline that a recall cuts short, in the exploration, the simulator and real processes. It has not had the whole suite, the sanitizers, the planted bugs, an independent check or a timing beside 0.1.0.
Two things must be decided first: a lent VM's `address` stays the source's, and about 15 reproductions that wait for `MOVED` during a loan can no longer be staged as they are written.

## Three stricter fault tests

The commits are 44d4f802, e24e0d4a and 680aaeb0. They undo what is left of K100 in three places ([suite.md](suite.md)). Each has run only once, and not under the sanitizers.
With the first, `test_no_guest_waits_for_a_way_back_that_falls_to_a_trickle[200kbit-postcopy]` saw a silence of 1.13 s, where P4 allows 1 s, at a load of about 130 on 32 processors. We did not trace it.
