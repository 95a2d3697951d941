# One guest's death parts a group, if the list of arrivals is on its way

**This is open.** It breaks P8, and loses no data.

**How it shows.** A VM's process dies on the destination after the list of arrivals has left, with the link up. The others move, and that one
runs on the source again. The drain ends as `aborted`, and `committed_vms` names those that moved. Drain again to move the last one.
An independent check saw it in seeds 2000, 2091, 710004, 710008 and 710009.

**The cause.** When the list comes back, the destination refuses the dead guest and takes over the rest (`on(Listing, Listed)` in `protocol/commit.cc`).

**The test.** `KnownDefects.AGuestThatDiesWhileTheListIsOnItsWayDoesNotPartItsGroup` is expected to fail.

## What was tried

While it had a link, the destination refused the whole round, and put its living copies in quarantine, so that none ended without the source's word.
That needed five more changes:

- The source gave a second word, for the guests that were refused. Its first is given before it knows of any refusal.
- A new agent on the destination refused the listed guests that it found in quarantine.
- The record stayed open until the destination closed it, since that host might have the only copies.
- A cancel waited for the end of the lease before it put the source's copies in quarantine.
- The destination did not do this with a source of an earlier version, which gives no second word.

The exploration's judge was made to forbid a parting by any single death before the takeover. It failed without the change. With it, the commit of two guests
passed with up to two faults, and so did simulated tests of the death alone, and of the death followed by the source's or by that of the destination's agent.

**With three faults `Exploration.TheCommitOfTwoGuests` failed**, with "a copy stays in quarantine for no reason". It found no copy that was ended wrongly.

- The link is lost, or the destination stands still, and an operator cancels. The source finds no word, puts its copies in quarantine, and reports `committed`.
  The refusal then reaches etcd. A healthy VM is now stopped on both hosts, and neither will ever run it unasked. Today it runs on the destination.
  A longer wait after the cancel only makes this rarer, since the refusal can be late by any amount.
- The destination's agent dies, and an operator deletes a VM that is in quarantine there. The new agent never frees that copy.

So the change was left out, and neither the rest of the exploration nor the seeds were run to their end. It also costs availability with two faults. The healthy VMs
stand still while either host lacks etcd, and need `vm revive` if the source dies before it has taken them back.

A sound fix must settle the race between a cancel and a refusal. Either the source takes back a copy in quarantine when a refusal comes late, which changes an
end that it has reported, or the cancel is written to etcd and the refusal is conditional on its absence.
