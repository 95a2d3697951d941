# A redial parted a group that had lost a guest

An independent tester of the commit found it.

**How it showed.** A VM's process was stopped on the destination at the commit, while the source had no etcd. The destination [ended that copy](bug-dead-copy-waits-for-etcd.md#a-process-that-was-only-stopped-waited-too), and the source ran its own.
The link was then reset, or cut for long enough to be dialled again. The destination took the other VMs over at once, although the source was back a moment later.
If the reset came before the copy was ended, the destination took over the stopped process too.

**The cause.** The destination holds its list of arrivals back so that the source can take the group home, but did so only while a link was up. Between two links there is always a moment with none.

**The fix.** It holds the list back until it has not heard the source for 3 s, which is how long a silent link lasts anyway (`Destination::registry_request`).
That only delays a request to etcd, which the exploration already does in every way. No copy ends sooner than it did.

**The tests.** `RunningAhead.AStoppedProcessAndARedialPartNoGroup` and the three that follow it.

**The cost.** If a guest has failed at the commit and the source's agent then dies, the other VMs wait for up to 3 s, as they always did if its host fell silent. No message has changed.

## A longer cut still parted it

We found this (K44) while we mended the above, and at first wrote that it could not be mended.

**The cause.** P4 has the source run the stopped VM without etcd, so the destination gave that one up, and kept the others. A source that has neither etcd nor a link looks like one that has died, so after 3 s the destination ran them.

**The options.**

- To keep the others stopped until the source speaks would silence sound VMs until an operator comes, if it has died.
- To put them in quarantine would keep copies that are out of date as soon as the source runs its own, and a revival could then lose writes.
- To end them together with the stopped one is what we do now. We had refused it, because P3 seemed to forbid it and because the source may die just after its word. Both were wrong guesses.
  P3 asks only for the source's fresh word, which had merely named too few VMs. And a source with etcd would have taken the group back and given the same word, with the same risk.
  [The new loan](clients-stay-on-the-source.md) removed the last objection: the destination has no clients to break, and the source executes what they had asked.

**The fix.** While a guest with leave is silent, the source's heartbeats name every guest of the round that it has alive. The destination ends all of those in one step, unless they commit each. They then run ahead on the source, with no need of etcd or the link.

**The tests.** The exploration used to count that end as a death, which excuses a parted group. Without that excuse `Exploration.TheCommitOfTwoGuests` failed with two faults, and now passes three.
`RunningAhead.AStoppedProcessAndAShortCutPartNoGroup`, the test after it and the planted bug `only-the-stopped-copy-ends` show it in the simulator.
`ButTheOthersRunInTimeIfTheSourcesAgentHasDied` had demanded the parting, and now demands that the others run on the source at once.

**The cost.** The sound VMs share the source's fate from that word on, where they used to outlive it. If the news of their end is lost in the cut, they are silent until the source has a link or etcd, as the stopped one always was.
An agent that dies between two of those kills can still part the group, which is an exception of P8.
