# A deadline for a thousand forks

## The problem

With 1,000 real forks, [the forecast](deadline-waves.md#the-forecast) called VMs in time that were then lost, and a
deadline of 1.2 floors did not save all.

All runs are of `sandboxes` at 1/256, with a hundredth of its reads and writes, at 100 Mbit/s, where the floor is 18.2 s.
The source is killed at the deadline, and a VM counts as *called* if any status named it (`tests/cluster/test_notices.py`).
The machine had three to seven times more work than processors. In a *starved* run both hosts, their 2,000 processes and
the registry share one processor with other work, which in all but the first two was three busy loops.
