# Real guests: stock QEMU behind the boundary

This entry was written for 09f7980. Its `bench/qemu` is not in the tree at present; [qemu-again.md](qemu-again.md) and [lending-real-guests.md](lending-real-guests.md) say what came back, and what changed.

## The problem

Nobody could drain a real host. A prototype had shown two ways to map a stock QEMU's RAM onto frames, and that a real guest can be lent. It had no frame
store, no accounting, no recovery and no isolation. The question was where those should live, with as little that is new as possible.

## A keeper between the agent and QEMU

| who serves QEMU's faults, holds its output and keeps its lease | why, or why not |
| --- | --- |
| A thread inside QEMU, as in the prototype | A QEMU that has been taken over would own its dirty log, its lease and its held replies. |
| The agent | Every guest would stop at its next fault while the agent restarts, and the agent's lock would be in the path of each. |
| **A small trusted process for each guest** | It outlives the agent, and it can speak the protocol that simulated guests already speak. |

So the *keeper* has a gate, a page table, a dirty log and fault lines, and the agent's side of those moved to `hypervisor/process` nearly unchanged.
Adoption, the redo log and the recount serve both kinds. These options were compared on paper, and only the last was built.

## Where private pages are

We took the prototype's `cow` mode, on its figures: 630 mappings a guest against 12,000, or 502,000 for a large and scattered one, and no writable frame in QEMU.
We did not build `arena` again, and so have not measured it here.

In `cow` mode a private page is QEMU's own memory, which the agent can neither make absent nor replace atomically. We avoided both. **Whatever comes from outside
lands in a frame, as for a simulated guest, and moves into QEMU on its first use.** The frame stays in the table, hollow, so the cap and `pagemap` are exact. A checkpoint
is applied by swapping frames, and the keeper drops QEMU's stale pages before it runs again.

QEMU splits a shared page without asking, up to 8 MiB of them, and the agent pays afterwards. That keeps the agent out of the path of a write.
A QEMU is given frames only before its guest first runs. A fork changes what the parent shares, so the parent moves to a new QEMU.

A template is an ordinary one with a few more pages, which hold the ROMs and the devices' first state. Files, digests, copying and sharing needed no change.

## What went wrong

- **A guest hung after a move, about once in twenty.** The destination put frames in huge pages, and hollowing one frame unmaps all its neighbours. A page that lost its
  mapping between the leave to write and the kernel's copy was then never put back. It is now, and QEMU's frames are no longer put in huge pages.
- **A new VM sometimes kept its template's MAC.** What is typed before a shell reads it is echoed twice, and the second echo passed for the answer.

## What a loan costs, and the plan

A checkpoint stops a real guest for milliseconds, and has 59 KB of state. So a *heavy* guest is checkpointed only when a reply waits or its credit has run out, its state and
pages go as differences from its last checkpoints, and the default plan lends it only for the audit and the commit. Differences were not tried for simulated guests.

These are single runs of `bench/qemu --keys 10000 --rate 10`: 40 guests of 256 MiB from three templates, ten of them forks, at 1 Gbit/s, under TCG. Both hosts and the
clients shared one virtual machine of 8 cores, which was short of processors, so they compare plans and no more. The floor is 5.4 s.

| plan | seconds | MiB sent | guests' MiB before, after | clients' stall: median, worst, ms | connections broken |
| --- | --- | --- | --- | --- | --- |
| **The default** | 4.5 | 287 | 637, 621 | 1,080, 1,325 | 0 |
| The same, `--compress off` | 8.7 | 707 | 637, 623 | 1,526, 2,009 | 0 |
| `relay` | 9.4 | 394 | 636, 621 | 1,058, 1,765 | 0 |
| `postcopy` | 6.5 | 308 | 636, 621 | 2,195, 2,887 | 0 |
| Stock QEMU, one guest at a time | 44.6 | 5,003 | 413, 5,520 | 237, 283 | 3 |
| The same with multifd and zstd | 17.1 | 1,893 | 413, 5,520 | 235, 268 | 0 |

Stock QEMU's first figure for memory counts only the pages of templates that its guests had touched. Its three guests that stopped answering fit the lost writes that the
prototype found under TCG; we did not look into them.

The stall is far worse than stock QEMU's, because all 40 guests translate their code again at once. We tried handing them over in turns (1a0e38b), without first
slowing them to converge, and with other intervals between sweeps of the dirty log.

| a turn every, ms | a sweep every, ms | seconds; with `--compress off` | median stall, ms; the same |
| --- | --- | --- | --- |
| no turns | 200 | 5.1; 9.5 | 1,302; 847 |
| no turns | 500 | 6.3; 10.3 | 1,115; 843 |
| 40 | 200 | 11.7; 14.2 | 1,158; 2,627 |
| 80 | 200 | 11.0; 11.2 | 1,795; 794 |
| 80 | 500 | 8.5; 10.6 | 681; 544 |

Turns about doubled the drain, and shortened the stall in only some runs, since guests that wait on loan need processors too. We took them out. These runs were noisy,
so we tried again on 32 cores, with `bench/qemu --keys 10000`, three times each and alternately.

| guests are handed over | seconds | MiB sent | median stall, ms | worst stall, ms | connections broken |
| --- | --- | --- | --- | --- | --- |
| together (9035fb5) | 2.5–2.9 | 220–227 | 845–1,015 | 943–1,097 | 0 |
| in turns of 80 ms (1a0e38b) | 5.7–5.9 | 263–266 | 233–378 | 363–700 | 0 |
| by stock QEMU with multifd and zstd | 16.6–16.7 | 1,894 | 234–236 | 246–449 | 0 |

With processors to spare, turns still double the drain, but they cut the median stall to about a third, near stock QEMU's, in about a third of stock QEMU's time.
That speaks for bringing them back, which has not been done. The two commits also differ in other ways, among them the keeper's pager.

Turns have no figure with `--compress off`. A limit of 100 s on the round stopped that case twice, and we do not know whether it was slow or stuck.
The third time, etcd did not answer a `vm create` before the drain. The `bench/README.md` of 09f7980 has the rest.
