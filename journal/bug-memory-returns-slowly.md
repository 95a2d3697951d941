# Memory went back slowly from an arena that had been used

An independent check of 411e67d reported it.

**How it showed.** `memory:memory_returns_slowly_from_a_used_arena`. After an abort it went back at some 300 MiB a second, where P5 says 1 GiB.

**The cause.** An arriving group filled the gaps that earlier VMs had left, and each gap takes a system call to give back.

**The fix.** Of the frames that have no memory behind them, whole blocks of 2 MiB go out first. A group that needs more than the whole blocks still fills the gaps, and that part still goes back slowly.

**Test.** `FreeList.GapsBetweenFramesInUseGoOutOnlyAfterWholeBlocks`.

**What it cost.** The frames in use may be spread over more of the arena. They take no more memory.

**An independent check** read the fix, and staged what remains in `test_gaps.py`, which measured 584 and 701 MiB a second, and is expected to fail.

## What cannot be mended

The kernel gives back one run of frames a call, and for each call it visits every process that maps the arena. A program that did nothing but punch such holes, in 128 MiB on a busy machine, reached these rates in MiB a second:

| frames in a gap | no other process | 30 | 1,000 |
| --- | --- | --- | --- |
| 1 | 846 | 403 | 17 |
| 2 | 1,000 | 619 | |
| 16 | | | 206 |
| 512 | | | 1,675 |

Four threads were slower than one (286 for 619, and 3 for 17). So the agent is already at the kernel's rate, and no way of giving gaps back can keep the promise. The gaps would have to be avoided.
Refusing a group that fits only in the gaps breaks P6. A larger arena does not do it, since one resident's frame in each block of 2 MiB spoils an arena of 512 times their size.
That leaves moving the residents' frames together while they run, which is a new mechanism in the one place where a mistake gives a VM another's bytes. We did not risk data for this.
The frames are free for other VMs at once, and only their return to the system is slow.

### The bare loop

[bench/punch_gaps.cc](../bench/punch_gaps.cc) repeats that measurement. It also tries the one call that takes many gaps at once, `process_madvise`, which saves nothing: the time goes into the visits, and not into the calls.
These are the ranges of three runs in MiB a second, on Linux 7.3 at a load of about 85 on 32 processors.

| frames in a gap | other processes | one gap a call | 1,024 gaps a call |
| ---: | ---: | --- | --- |
| 1 | 0 | 541 to 631 | 407 to 796 |
| 1 | 30 | 168 to 342 | 223 to 249 |
| 2 | 30 | 482 to 587 | 353 to 673 |
| 1 | 1,000 | 9 to 15 | 12 to 17 |
| 16 | 1,000 | 140 to 259 | 156 to 268 |
| 512 | 1,000 | 640 to 1,918 | 538 to 1,625 |
