# Work that is in the history and not in the tree

This work is merged into the history without its changes, so that it can be picked later. A merge would take it for merged, so pick its commits.

## Three stricter fault tests

The commits are 44d4f802, e24e0d4a and 680aaeb0. They undo what is left of K100 in three places ([suite.md](suite.md)). Each has run only once, and not under the sanitizers.
With the first, `test_no_guest_waits_for_a_way_back_that_falls_to_a_trickle[200kbit-postcopy]` saw a silence of 1.13 s, where P4 allows 1 s, at a load of about 130 on 32 processors. We did not trace it.
