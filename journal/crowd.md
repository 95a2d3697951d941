# What each guest of a crowd costs

## The problem

`sandboxes` at 1/16 is 1,000 forks with a floor of 1.3 s. f4877fe took 23 to 46 s, and refused a larger group. The planner was most of that, and this entry is about the rest.
One run with `--mode precopy` at 88c9ed3, on a shared machine, took 11.0 s: 0.9 s to admit, 3.2 s for maps and processes, 2.9 s to copy, and 3.9 s from the handover on. Clients waited for up to 473 ms.

## What was changed

The machine was too busy for wall times, so most of these were found by profiles and by reading. Only the gains that are given here were measured by themselves.

| cost | now |
| --- | --- |
| Each message of checkpoints walked all lent guests three times, and each receipt twice. | A `Rota` visits 64 in turn, and the others ring. |
| A guest that wrote one page had a checkpoint 10 ms later. | Without a waiting reply, that is put off in proportion to the crowd. |
| Checkpoints went in the order in which they fell due. | Those with a reply pass the others. In simulated time, the stall fell from 105 to 89 ms for uniform on a long link, and from 66 to 55 ms as the way back fills. It rose from 67 to 74 ms for lumenfield on a long link, and from 11 to 18 ms for its post-copy. |
| Each signal searched the group for its guest. | It is looked up. |
| A handover rang a guest several times, and doorbells were read under the host's lock. | Rings merge, and the reads come before the lock. |
| The source checked read sets under the lock, and hashed each replaced page again there. | It does both at once, without the lock. |
| Digests had 2 KiB after each message of checkpoints, so a thousand took 0.65 s. | They have an eighth of that message. |
| A commit read `/proc` several times for each guest, under the lock. | `process_mrelease` says whether a process is dying. It cannot see a core dump, so simulated guests dump none, and any other process is read as before. |
| Ports were reserved 120 at a time, each time by a write to etcd. | One write serves the group. |
| A thread that yielded the host's lock gave up its time slice too. | It waits for at most 200 µs. |

**Groups of 4,096.** The commit was always one key. Only the transfer of the VMs' records and their return had to fit one transaction. They are now made a thousand at a time, and readers go by
the migration's record until the transfer's last write. The new limit is that record, which must fit etcd's 1.5 MiB with the longest names. An agent needs four descriptors for each guest.

## Figures

These are all the runs of `caravan bench` on a quiet machine of 32 cores. They include the changes to the planner, the audit and the data path. f4877fe was not run beside them.

| | seconds | stall, ms | least work kept |
| --- | --- | --- | --- |
| With the new planner's first version | 4.43, 5.27 | 115, 116 | 98%, 91% |
| The same with `--mode precopy` | 5.45 | 247 | 91% |
| With the busiest lent last, and all of the table above | 4.24, 3.85, 4.07 | 127, 84, 89 | 94%, 97%, 98% |

Of those 4 s, admission takes 0.27 s and the maps 0.6 s. The copy takes 2.8 s, at under half of the link's rate, and the commit 0.25 s.
With 4,000 guests, only 200 MB had been sent after 16 s, when the run was ended. That was with eight processes starting at once, and it was not repeated with three.
4,000 tiny idle guests did commit, once, on a machine with ten times more work than processors. That took 64 s, of which 57 came before the first handover, and some loans failed and were made again.
The scale of 1/2 was not run.

The copy's flat rate may be the benchmark's own limit, since any round trip puts a delay line of one thread in the path. A run with `--rtt 0ms` would tell.

## What failed, and wrong guesses

- Splits seemed to hold the source's lock for most of their time. In a profile, a sixth of that thread was the new frame's page fault, and a third was its doorbells.
- When replies began to pass other checkpoints, the credit first shrank by the wait of those that were passed. Uniform on a long link then kept just under 95% of its work. It still goes by the shortest wait.

## What is left

- **Starting processes is quadratic.** Each guest holds a lock on three files (`hypervisor/process/claim.h`), and Linux walks all of a file's locks for each new lock and each `close`.
  For 1,000 guests that took 0.92 s of the agent's own time, and 0.64 s once the guests shared their marks. A new process also closes the descriptors of all that start beside it, so only three start at once.
  To take the locks between `vfork` and `exec` would halve the walks again, but needs a `posix_spawn` of our own. A count that the kernel keeps in constant time would end them.
- Maps are installed under `frames_lock`, an entry at a time, while the link idles.
- One thread on each host carries the way back. It costs the source about 12 µs a page, and was full at 280 MB and 15,000 checkpoints a second.
- Every tick still visits every guest.
