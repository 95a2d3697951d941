# What we take from the technique

## What we read

Of the two papers by Eswaran, Yan and Gopalan (template-aware migration, 2023; sharing-aware
migration, CCGrid 2024) we had only abstracts and summaries. QEMU's post-copy documentation we had in
full. Hines and Gopalan on post-copy, and the content-based work (Memory Buddies, VeCycle), we saw in
excerpts.

## What we take

- **One table of frames for the whole group, by identity.** A page is unique, shared or dirty, and a
  shared frame is sent once. That covers templates, forks and merged pages alike, and costs no
  hashing. Content-based schemes would also merge frames that were never shared, which changes the
  structure that the customer asked us to keep.
- **A template that the destination has is not sent.** We go by a fleet-wide identity, and a host may
  have any part of one.
- **From QEMU:** clear the dirty mark before the copy; tell the destination which of its pages are
  stale before it runs the guest; give faults a connection of their own; prefetch around them.
- **From Remus:** hold a reply until the state that it depends on is safe. **From Fernando et al.
  (2019):** checkpoint backwards during post-copy. US patent 11,983,079 is in that area.

## What they leave open

The summaries mention neither admission nor crashes, and QEMU says plainly that a failure of either
side during post-copy loses the guest. The customer forbids that. So most of our own design is in
[commit-point.md](commit-point.md), and in making half-built state impossible
([tables-first.md](tables-first.md)).

## The baseline

The baseline is commit 5dce9ba, the first that drained a host end to end. Its `auto` is
pre-copy, coldest pages first. It already hands guests over on loan: the state machines were written
once, for every mode, because a stop-and-commit path would have been thrown away.

Its first run, lumenfield at 1/64 on a busy machine, took 1.20 times the floor with a worst stall of
29 ms, and verified every page. At 1/16, over three runs on a crowded machine, lumenfield took
1.21 to 1.22 times the floor with worst stalls of 45 to 135 ms, uniform 1.75 to 1.76, lineage 1.25 and
storm 1.80 to 1.82. The rest is in [figures.md](figures.md).
