# A guest that outlives its QEMU

## The problem

A guest's private pages are QEMU's own copy-on-write memory, so they died with that process. On the source of a loan this cost two things. The keeper ended too, and with it the tap, so the guest had no network until the commit.
And before the leave the guest was lost, since its audit could not finish and it had no home to come back to. An independent check lost 4 guests of 4 that way. P3 had an exception for it.

| option | why, or why not |
| --- | --- |
| Commit the destination's copy without an audit | It gives up P1, and does nothing while pages have yet to cross. |
| Move the private pages into their frames at the handover | It copies every private page once more, in the middle of a drain, and the guest is mortal until that is done. |
| A second process that shares QEMU's memory (`CLONE_VM`) | It must be made before the seal, so every guest would always have one. `top` would count each guest twice, and a kill by name would take both. |
| **Trace QEMU while its guest stands still** | Chosen. With `PTRACE_O_TRACEEXIT`, a killed thread stops just before it lets go of its memory, which stays readable through `/proc`. |

These were compared on paper, after a probe of twenty lines had shown the last to work, also after SIGTERM and two SIGKILLs.

## How it works

The keeper *holds* QEMU at each stop, unless the guest is on loan there. It does not even look for a death. The agent audits from the dead QEMU's memory and applies checkpoints to frames as before, and the keeper keeps the tap.
If the move commits, nothing more is needed. If the guest comes home, it goes to a new QEMU by the path that follows a fork. So a paused VM outlives its QEMU too.

## When the keeper dies

The keeper's death ended its trace, its QEMU and the tap. A simulated guest that is lent gets a new process, and a QEMU guest needed only its pages for that. These ways to keep them were compared on paper.

| option | why, or why not |
| --- | --- |
| Let a stopped QEMU outlive its keeper | The seal would have to let QEMU cancel the signal that ends it, so one that had been taken over could stay for ever. |
| The keeper forks a second tracer | That is a fork in every handover, and a kill by name takes both. |
| **The agent traces a spare thread of the shim's** | Chosen (`anchor.h`). QEMU dies as before, and that thread stops with the memory. |

The thread is a spare because a traced thread also stops at SIGCONT, and the shim's own must obey orders during a loan. The new keeper makes a tap and serves the loan. It starts a QEMU only if the guest
comes home, so no checkpoint can land while pages are copied. It leaves the disk's log alone, since a recovery would apply checkpoints that the memory does not have.

## What is left

- If the agent also dies before such a guest has run at home again, its memory is gone, as a simulated guest's is when both die together. For a paused VM that lasts until it is resumed.
- The kernel's killer for lack of memory also takes a victim's pages away, so no trace helps there. The pages then read as noise, which no audit passes.
- While it goes to a new QEMU, a guest has its private pages twice, outside the cap.
- A QEMU that a debugger already traces cannot be held, and is as mortal as before.
