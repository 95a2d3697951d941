# Memory went back slowly from an arena that had been used

**How it showed.** `memory:memory_returns_slowly_from_a_used_arena`. After an abort it went back at some 300 MiB a second, where P5 says 1 GiB.

**The cause.** An arriving group filled the gaps that earlier VMs had left, and each gap takes a system call to give back.

**The fix.** Of the frames that have no memory behind them, whole blocks of 2 MiB go out first. A group that needs more than the whole blocks still fills the gaps, and that part still goes back slowly.

**Test.** `FreeList.GapsBetweenFramesInUseGoOutOnlyAfterWholeBlocks`.

**What it cost.** The frames in use may be spread over more of the arena. They take no more memory.

**An independent check** read the fix, and staged what remains in `test_gaps.py`, which measured 584 and 701 MiB a second, and is expected to fail. The kernel gives back one run of frames a call, so a cure would have to move the residents' frames together, or make the arena larger than its cap.
