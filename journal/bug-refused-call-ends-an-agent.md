# One refused system call ended an agent or a command

An independent check of 0.1.0 found it. The sweep below found more places.

**How it showed.** One `ENOSPC` from `epoll_ctl` aborted the agent, and a command aborted in a folder that had been deleted. A refused thread or a failed listing aborted an agent or a member as it started. After one failed `getsockname` an agent registered the address 0.0.0.0:0. A member for which gRPC could not start one of its first threads ran on, and never worked.

**The cause.** The kernel's answers were inside `CHECK`, or reached us as exceptions of `std::thread` and `std::filesystem`, or were not looked at.

**The fix.** What a caller can act on gives a `Status`. Memory, chance and a program's first threads go through `insist`, which tries for 20 s and then exits with code 1. A server that is up starts threads only with `start_thread` or `Task`, which wait. A server rings one alarm of gRPC's before it serves, which shows that its timer and executor run, and adds some 20 ms to its start.

We did not pass a `Status` up from each allocation: every container would need it, and gRPC aborts without memory anyway. gRPC also aborts if it is refused the descriptors that it polls with as it starts. A unit then starts the service again, and a command turns that into exit code 1.

**Test.** `test_staying_up.py`, and `test_refusal_sweep.py`, which fails each kind of call in a running and a starting agent, in a running and a starting member, and in commands. CI runs the kinds that only our own code makes. With `CARAVAN_SWEEP=4` it runs some 500 cases.
