# A deadline for a thousand forks

## The problem

With 1,000 real forks, [the forecast](deadline-waves.md#the-forecast) called VMs in time that were then lost, and a
deadline of 1.2 floors did not save all.

All runs are of `sandboxes` at 1/256, with a hundredth of its reads and writes, at 100 Mbit/s, where the floor is 18.2 s.
The source is killed at the deadline, and a VM counts as *called* if any status named it (`tests/cluster/test_notices.py`).
The machine had three to seven times more work than processors. In a *starved* run both hosts, their 2,000 processes and
the registry share one processor with other work, which in all but the first two was three busy loops.

## Where the time went

The destination starts all of a wave's processes before the first VM can commit. That took 1.5 to 3 s, and 11 to 16 s when
starved, and on a link under 330 Mbit/s no page was sent meanwhile. After that the link was full.

Once a VM had moved, the forecast went by the wave's own pace. All of its large errors came just before that, from the
guess of 20 ms for a VM. Starved, a VM took 57 ms.

## What was changed

Each row adds to those above it. A cell has one run's deadline in floors, and its VMs called, saved, and called but lost.

| change | ordinary | starved |
| --- | --- | --- |
| None | 1.2: 991, 992, 0 | 0.5: 0, 0, 0; 2: 829, 393, **436** |
| Pages go while a wave of over 100 starts. The guess grows with the time that each process took to start, which is taken to be 20 ms until it is known. | 1.2: 1,000, 1,000, 0 | 2: 891, 856, **35** |
| The link's rate is at most that of the last 5 s, and the time for a commit grows like the guess. | | 1.2: 116, 272, **17**; 2: 694, 707, 0 |
| VMs that are ready together leave in their order, and not the lightest first. | | 1.2: 486, 466, **46**; 1.5: 677, 641, **49**; 2: 968, 969, 0 |
| At most 128 are on loan at once. | 0.5: 513, 513, 0; 1.2: 1,000, 1,000, 0 | 1.2: 413, 365, **49**; 1.3: 452, 435, **65**; 1.5: 380, 303, **102**; 2: 781, 789, 0 |
| A VM whose loan has lapsed keeps its place. | 0.5: 438, 472, 0; 1.2 and 2: 1,000, 1,000, 0 | 1.2: 210, 210, 0, and 180, 177, **3**; 1.3: 288, 288, 0; 1.5: 487, 488, 0; 1.7: 477, 553, 0; 2: 658, 713, 0 |

Pages that go early made 700 VMs ready at once, and so showed that their order had only been kept among a few dozen.
The limit of 128 was meant to stop the lapses of leases. It did not, and it gained nothing by itself. It stayed because it
bounds how far VMs can overtake each other.

The first forecast came after 1.1 s, where it had taken 3.6 s. It calls few of a crowd in time until their processes have started.

## Disks

A wave under way counted what its VMs had written, but later waves and dry runs did not, and none counted a template's
disk that the destination must fetch. `add_disks` now counts both, the latter once for each host. A table tests it, and one
QEMU guest has moved under a deadline. No forecast with large disks has been timed.

## The goals

| with the source killed at the deadline | measured | what stands in the way |
| --- | --- | --- |
| At 1.2 floors every VM is saved | Met: lumenfield 40 of 40, and 1,000 forks of 1,000. Starved, 177 and 210 forks. | Starved, the processes alone took 11 to 16 s of the 21.8 s to start, and a VM then took 57 ms. The floor counts only the link. |
| At half the floor, the top priority and 90% of the bytes | Met in simulated time, with 90 to 98%. Real processes saved the four of top priority, and their share of the bytes was not measured. | |
| None that was called in time is lost | Met in 100 simulated runs, and in the three ordinary runs of the last row. Missed in one starved run of six, by three VMs. | A standstill of 1.4 s, as below. |
| A fifth of a site gets notice, and a destination dies | Met in 100 seeds. | |

## What is left

- The three VMs in the last row were called 1.5 s before the deadline, and then nothing moved for 1.4 s. A forecast cannot
  foresee a standstill that is longer than its slack.
- Starved hosts saved fewer VMs after the last two changes. The runs are single and the machine's load varied, so we do not
  know whether those are to blame. A recalled VM rests, and now holds up those behind it.
- No VM commits before all processes of its wave have started. To start each in its turn would mend that, and would change the protocol.
- A dry run starts no process, so it assumes hosts of the usual speed.
