# A guest failed while the list of arrivals was on its way

Cases: seeds 2000 and 2091 of an independent check.

**How it showed.** A VM's process died on the destination after the list of arrivals had left, with the link up. The others moved, and that one
ran on the source again, against P8. A process that was stopped in the same moment was committed, and the source freed its good copy.

**The cause.** The destination holds its list back for a guest that has failed, but it looked only before it sent the list. Once the list was written,
all that it could do was to refuse a dead guest and take over the rest.

**The fix.** When its list comes back, the destination wakes each guest once more. If one has died or stays silent for a lease, it takes none over,
and *withdraws* the list: one write erases it and leaves the key `withdrawn`. The round is then where it was before, with a commit and no list, and the rules
for that apply unchanged. The source takes the group back whole. If the link is lost first, the destination lists what it holds and runs it.

- It withdraws only once, and takes nothing over until that write is answered. So a late copy of the write can erase nothing that anybody has acted on.
  The write also fails once the agent has a successor, which therefore needs no note.
- It withdraws only its own list of the whole round. The exploration showed that a source may already have taken back what a shorter list leaves out.
- A list that was sent before the withdrawal cannot land after it. The source that sent it may have seen the first list since, and have been cancelled.
- A source that has no copy left to take back treats a withdrawn list as standing. Without that, the exploration found it waiting for ever for a dead destination.

An earlier attempt had the destination refuse the whole round in its word. That raced with a cancel, and could leave a healthy VM in quarantine on both hosts.
A withdrawal gives nothing away, so the destination still runs the VM after such a cancel. The cancel now [seals the list](bug-committed-became-aborted.md).

**The tests.** `Withdrawal.*` in the simulator, and `WithdrawalTest` for the registry. The exploration now forbids a parting by any single death before the takeover,
and lets a guest be silent as the list comes. `test_a_guest_that_dies_while_it_is_being_listed_runs_at_home` demanded the parting, and now demands the whole group at home.

**The cost.** Each commit waits for one more wake-up of every guest, between the list and the word. That is the time in which the destination's death needs an operator, and a stopped
process stretches it to a lease. There is one new key in etcd, and one new field in the offer. A source of an earlier version does not set that field, and its groups can still be parted.
An agent of an earlier version that takes over in mid-commit sees a commit without a list, which it knows how to settle.

A process that is stopped after this last answer is committed. That cannot be told from one that is stopped just after the commit.
