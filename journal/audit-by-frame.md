# The audit, the survey and the maps, by frame

## The problem

A drain that has nothing to send is all survey, maps and audit, and so is the end of a prepared one. Each cost 20 to 40 ns for every
page-table entry, under `frames_lock`. And since [a hash may not be older than its handover](bug-audit-remembers-too-long.md), a relay hashed the shared frames again for each guest.

## What we measured

40 nearly idle guests of 4 GiB, from four templates that both hosts hold: 42 million entries and 16 GiB of frames. Both agents shared one quiet machine of 32 cores.
We ran the two builds alternately, three times each, with a drain there and one back. The phases are from the agents' logs, in seconds.

| | f4877fe | now |
| --- | --- | --- |
| survey and offer | 0.89 to 1.18, and once 1.71 | 0.39 to 0.56 |
| maps and the guests' start | 0.89 to 1.06 | 0.23 to 0.38 |
| audit | 2.34 to 2.42, and 3.02 and 3.84 in the first run | 0.41 to 0.44 |
| the whole command | 4.66 to 4.82, and 5.42 and 7.08 | 1.45 to 1.71 |

The two audits hash 32 GiB between them at 81 GB/s, and a bare loop on such a machine hashes 80 to 94. The changes were timed only together, so each row is the gain of all that touch it.

## The audit

- **No lock for an entry.** We had planned to shard `frames_lock`. That proved needless: whatever changes a page captures it first, so a page that is still uncaptured when a step ends has mapped one frame throughout.
  The lock is taken only to pin the frames that are hashed. We kept those pins, because reading a frame that was freed meanwhile would give it memory again.
- **No guest's lock for an entry.** A step folds a digest for each 64 pages outside the lock, and folds a word again only if one of its pages was captured meanwhile.
- **Half of the processors**, where it was at most eight. Alone, that had gained little (1.88 s), because of the locks.
- **Sweeps of equal length in time.** A sweep that only recalls hashes takes 64 times as many entries, or the host's lock would be the next limit.

We did not build a separate pass over the arena. It would need a list of the group's frames first, and a template's frames already lie in the order of its pages.

## When shared frames are hashed

| option | why not |
| --- | --- |
| For each handover, as before | 1,000 forks hash their parent up to 1,000 times. |
| Once, after the last handover | Damage is found only at the end, and a handover that never comes holds up every audit. |
| **After the last handover, and before it as far as that adds a quarter to the hashing, or after a lull of a second** | Chosen. |

P1 is as it was: a hash serves only the handovers before it. `AuditTest` holds eight forks in a relay to under three hashes of a frame. With `--commit each` a round waits for its audit, so nothing is put off there.

The source no longer keeps a hash for each shared page of each guest, which would have been 336 MB here. A lent guest's first read of such a page costs the source one hash instead.

## The survey and the maps

Four guests are surveyed at once, and a frame that is a share already is found without the lock. Guests that the kernel maps go one at a time, since interleaved share numbers would cost them mappings.
A map has a code for each run of pages.

## What is left

Both phases are still far from the hardware. A profile shows no one cause, but several serial walks over every share: its entry in the `ShareMap`, `Receiver::link`, the claims,
`Sender::shares_to_send` and the unpinning. Tables of extents in place of frames would shorten them all. Each entry also still adds a reference under `frames_lock` on the destination, and drops one on the source.
No frame may go before the survey has ended, because admission needs the whole footprint (P6).

## Two tests that were wrong

A staged retry took it for granted that the first guest's audit ends first. And the simulator judged the sharing of a revived copy against the VM's latest move, though an earlier move had brought that copy
(seeds 72 and 843 at the time). Our first mend, to judge only on the move's two hosts, missed a refused move to the same host. It now judges a copy on the destination only if that move gave it leave.
