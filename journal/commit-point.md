# Where the commit point lies

## The problem

A VM must survive its destination until the commit, and a client must never see a write undone. But a
stall of 20 ms has no room for an audit (a quarter of a second at 1/64, seconds at full size) or for
etcd across a wide-area link.

## The options

| the commit is | stall | if the destination dies after the handover |
| --- | --- | --- |
| before the guest resumes | the audit plus etcd | nothing is lost, but post-copy is impossible |
| at the handover, as in QEMU | short | the VM is lost |
| **after it has run on loan** | short | it resumes on the source, from its last checkpoint |

We take the last, and keep the first for a source with no frames to stage checkpoints in. That needs
no second path: it is a handover that grants no lease.

The commit is the destination's create-if-absent write of one etcd key, made with the source's leave.

## A second write, for the operator's sake

The design lets an operator decide what happens to the source's copy when a destination dies just as
its commit wins. As first written that could not be made safe: a destination that is only cut off may
be running the guests. So the destination stays on loan until it has also written the list of guests
that it takes over, once. `caravan migration reclaim` tries to write an empty list in the same place.
Exactly one wins, and neither needs a `--force`. It costs two etcd round trips of drain time, and
none of stall. Since 2bc1132 the source writes the empty list by itself after 1.5 s, and that command is gone.

## No hand-back, and no operator

A destination with leave used to give its guests back when a resident needed their frames. An independent
check lost a whole group that way: the commit had won unseen, the destination ended its copies, and the source crashed.
No variant is safe, since a destination in doubt cannot know that another copy exists. So the hand-back is
deleted. After leave the guests stay, and a resident waits.

The same check killed the destination as its commit won. `drain` exited with 0, though the source's stopped copies were the only
ones. That ending is now `unconfirmed`, with exit code 5, and the source takes the guests back by itself.

It also found leave being given when etcd had been away for seconds, which turned a short cut into a long doubt. Leave now
follows a write to etcd that has just succeeded. We first used a read, but an etcd at its quota still answers those.

## A list that outlives its writer

An independent check powered the destination off between writing its list of arrivals and telling the source. Three seconds later
the source read the list, freed the only copies, and `drain` exited with 0. Taking the guests back instead would be wrong, because a
destination that is only cut off runs them. Writing the list after taking them over would be wrong too, because the list is what allows it to.

So a list that the source only reads counts once the destination has *answered* for it, with a second write that comes after it has taken the
guests over. A healthy source has the word over the link, and does not wait for that write. Copies of guests that the destination answers as lost
are quarantined. The list itself never changes, and the guests still count as moved. Calling such a migration aborted would contradict a source
that had the word, and had already reported a commit.

## The clocks

A lease of 3 s with a silence limit of 3 s looks as if it fits in 5 s, since both run from the last
message. It does not: if only the checkpoint stream dies, renewals go on until that is noticed, and
the two add up. The lease is 1.5 s, and `timing.h` asserts the sum. The fault tests then found a case
where it still added up wrongly; see [bugs.md](bugs.md). Leases have since become much shorter; see [recall.md](recall.md).

## What the loan costs

Lumenfield at 1/32 and 1 Gbit/s, with a client on every guest:

| mode | sent | came back | median reply | p99 reply | worst stall |
| --- | --- | --- | --- | --- | --- |
| at rest | | | 0.1 ms | 0.2 ms | |
| precopy (on loan for 0.4 s) | 2.59 GiB | 35 MiB | 0.06 ms | 0.4 ms | 15 ms |
| relay (on loan for half the drain, on average) | 2.30 GiB | 1.04 GiB | 0.13 ms | 2.5 ms | 7 ms |
| postcopy (on loan throughout) | 2.27 GiB | 1.24 GiB | 3.2 ms | 5.7 ms | 16 ms |

A lent guest's reply takes a round trip and 2 to 3 ms more. On a 30 ms link that is the whole cost of
relay to a client, and the reason why `auto` does not lend guests early when they write little.

Every reply is held, even to `PING`. A guest could know that some replies depend on nothing, but a
hypervisor could not, and the figures should be ones that a hypervisor can have.
