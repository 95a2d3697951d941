# A destination that died between its commit and its list silenced VMs for 2.2 s

**How it showed.** An independent check of clients killed or froze the destination at `won` and at `confirming`, on a path of under 1 ms. The VMs answered at home after 2.03 to 2.24 s in 12 runs of 12. P4 names this case, and allows 1 s.

**Cause.** The source read the commit when the lease had run out, and then waited 1.5 s more for the list. The simulator's judge excused every guest whose commit had won.

**Fix.** The source writes its own list as soon as the lease is over (`are_due_home` in `protocol/commit.cc`). The first list wins, so that is safe at any time. It still waits while the guests run on loan, if it has lost one of them,
or if it learns of the commit over a second late, as after an outage of etcd. The second has then gone already, and a commit is better than an abort.

**Tests.** `Commit.ADestinationThatDiesAsItWinsIsNeverCalledCommittedAndNeedsNoOperator` allows 1 s from the death, where it allowed 2 s from the report. The judge of the seeds now holds such guests to the second,
unless their list was withdrawn, or their source has just been out itself. Seven seeds of 12,000 failed without that last exception.

**Cost.** A destination that stands still for half a second between its commit and its list now aborts the drain, where that took two seconds. Tests that raced the old wait now hold the source, some at the new fault point `reclaiming`.
