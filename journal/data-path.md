# Towards the limit of a fast drain

## The problem

With the engine of fdb27b37 back, an unshaped drain took about twice the time of a prototype that does only what no drain can avoid: 1.9 s for `lumenfield` at 1/4, and 1.8 s for `dense` at 1/16.
The goals are 1.4 and 1.5 times that, and 1.7 processor seconds a GiB for each agent. **They are not met.**

## What each change gains

A quiet machine of 32 AMD cores without AVX-512, whose memory had been touched. This is `lumenfield` at 1/4 (17.9 GiB), unshaped, with TLS, at 9484e79b, which has throwaway switches and timers.
Each figure is one run, and every run was verified. The base has the tmpfs, the tables in bulk and Intel's cipher. Its own runs took 3.48 and 3.49 s, but five unrelated switches all gave 3.2 to 3.4 s,
so **a difference of under a tenth is not shown.**

| | seconds | processor seconds a GiB, source + destination | verdict |
| --- | --- | --- | --- |
| The base | 3.49, 3.48 | 2.08 + 2.00 | |
| Without all three | 3.95 | 1.96 + 2.31 | Its tables were whole after 0.76 s, and the base's after 0.29. |
| Huge pages by `MADV_COLLAPSE` | 3.66 | 1.97 + 2.23 | The tmpfs stays. |
| OpenSSL's own cipher | 3.36 | 2.07 + 1.94 | Intel's gains nothing here. |
| Huge pages 8 blocks ahead, or none, and not half a second | 3.18, 3.29 | 2.03 + 1.79 | Taken, in a form that adapts. |
| Four times as many messages chosen ahead | 3.29 | 2.03 + 1.92 | Not taken yet. |
| Messages of 256 pages, not 64 | 3.48 | 2.44 + 1.85 | They leave the source's cache. |
| Stores into frames that pass the cache | 3.21 | 1.96 + 1.84 | Not taken, since it may be the same gain as the short lookahead. |
| No window limiter; at most 400 kB unsent | 3.20; 3.30 | 2.01 + 1.85; 2.05 + 1.87 | Not taken. Both exist for the sake of other traffic. |

Surveying twelve guests at once, and not four, took 0.07 s against 0.08, so it stays at four.

**Tables in bulk.** A map's codes cross as bytes, are decoded without `frames_lock`, and a new table gets its private frames by runs. The lock is held only for three loops without a branch.
The change to bytes had no switch, so its own gain is not known. 5% of the frames had been sent after 0.42 s, against 0.77.

**Intel's cipher** is in 84f4dbf6, and is not in the product. With AVX-512, on a busy machine, the cipher's share fell from 0.42 to about 0.13 processor seconds a GiB on each host.
That is a seventh of the work, but no whole drain has been timed on a quiet machine of that kind.

**Blocks of 512 frames for each stream were not built.** Messages of 256 pages cut the waits on the destination's locks to a fifth, and cost more than that in the source's cache.

## Huge pages: a wrong guess

We first kept a second mapping of the whole arena advised with `MADV_HUGEPAGE`, as the prototype does. The figures above are of that. Then one seed in 600 found memory behind free frames, and did not replay.
The cause was khugepaged, which fills the holes of any advised range in its own time. It would have broken the cap's accounts, and filled the hollow frames of QEMU's guests.
Now a block is advised only for its first touch (`HugeFaults`). That takes the mappings' lock twice. Eight threads, 2 GiB, three rounds at a load of 140, in seconds:

| always advised | advised for the touch | `MADV_COLLAPSE` |
| --- | --- | --- |
| 0.03, 0.05, 0.04 | 0.31, 0.12, 0.20 | 0.70, 0.62, 0.53 |

A huge page takes 0.07 ms if the machine's own host has memory behind it, and 4 ms if not. So the lookahead follows the time that the last pages took.

## The product as it is

The same kind of machine, at c2af3d1c. The limit is the benchmark's own bare copy over the same cable, in the same run. The rows of `lumenfield` took turns, and all were verified.

| | seconds | the limit | processor seconds a GiB | worst stall, ms |
| --- | --- | --- | --- | --- |
| **`lumenfield` 1/4** | **3.41, 3.52, 3.43** | 1.58 to 1.79 | 1.97 + 1.81 | 25 to 30 |
| With `MADV_COLLAPSE` | 3.58, 3.56 | | 1.94 + 2.15 | 34, 36 |
| With that, and half a second ahead | 3.59, 3.68 | | 1.96 + 2.19 | 28, 29 |
| With four times as many messages ahead | 3.48 | | 1.95 + 1.80 | 34 |
| **`dense` 1/16** | **4.23** | 1.64 | 2.20 + 1.99 | 91 |
| With four times as many messages ahead | 4.12 | | 2.17 + 2.01 | 87 |
| **`uniform` 1/16** | **1.07** | 0.45 | 1.95 + 1.83 | 32 |
| **`lumenfield` 1/64 at 1 Gbit/s** | **10.43** | 10.13 | 5.7 + 5.4 | 11 |

So the tmpfs saves a sixth of the destination's work, but only 4% of the time, because the source is the slower end. The lookahead alone gains nothing that shows, and neither does a longer queue.

`lumenfield` at 3/4 committed, but two runs were stopped at 100 and 150 s, before they had given their figures. The benchmark chose how many twins to run while the source still held its memory,
and by the memory and processors in use it ran one or two. It now asks at every turn, and verifies that drain in 27 s. [The table](where-the-time-goes.md#the-second-table-of-056ae013) has those runs.

## Where the time goes

This is the first table's run with a lookahead of 8 blocks. Seconds from the start of the survey:

| offer | accepted | maps sent | tables whole | 5% sent | half | all | committed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.07 | 0.14 | 0.19 | 0.25 | 0.35 | 1.60 | 3.06 | 3.14 |

There is no long tail. The 16 streams of each host spent their 51 s as follows:

| the source's | s | the destination's | s |
| --- | --- | --- | --- |
| Sealing and writing | 19.9 | Waiting for bytes, reading and opening them | 31.5 |
| Copying from frames, with 2.9 for pins | 12.4 | Claiming pages, nearly all of it waiting for the guest's lock | 9.0 |
| Waiting for the socket | 10.6 | Filling frames | 3.9 |
| Waiting for the host's lock, with the queue empty | 4.1 | Making or awaiting huge pages | 1.8 |
| Idle, or not yet called up | 5.0 | Waiting for the host's lock | 1.2 |

`dense` at 1/16 took 4.06 s, with a stall of 106 ms. There the source's streams waited 13.1 s of 65 for the host's lock, and the one thread that applies checkpoints was busy for 2.4 s of 4.

## What stands in the way

This was so at 056ae013. [streams-without-locks.md](streams-without-locks.md) goes on from here.

- **The work itself.** The two agents use 70 processor seconds, which is 2.2 s on 32 cores, before the guests and their clients. The cipher takes 13, TLS around it 3, copies in the agents 10, copies in the kernel 6, hashing 8.5 and clearing 3.6.
  TLS copies each byte twice more than the prototype's own records do.
- **All streams land the same guest,** and sleep on its mutex. A lock for each slice of a guest would end that.
- **The queue of chosen messages runs dry** while checkpoints and ticks hold the source's lock, though a longer one alone gains under 3%.
- **The way back is still one lane.** Nothing was done about the worst stall.

## Templates

Before it said that a host was empty, an agent hashed the file of each imported template, at 1.25 s a GiB. But it only needs to know that the disk has what memory has.
So four threads now compare the two, from the start of the drain. At its end the agent looks at the file's first and last page, and sees that its inode, size and time of change are the same.
Any doubt falls back on the digest. A host that vouches for its copy still hashes it, since another host then deletes its own.

An import hashes and fills one batch on three threads while the next is read. Its file is still written afterwards, with a sync for every 4 MiB.
These are alternate runs with 1 GiB, at a load of 130 to 200 on 32 cores, in seconds:

| | before | after |
| --- | --- | --- |
| A drain of a host with that template and no VMs, so with no copy to hide behind | 1.25, 1.21 | 0.72, 0.98 |
| `template copy` | 6.1, 6.1 | 4.9, 3.7 |
| `template create --size` | 1.8, 2.1 | 1.2, 1.3 |
| `template create --from`, with the state folder in memory | 4.9 to 7.4 | 12.4 to 13.2 |

The last was a loss: an upload's pieces are small, and each few got three threads. Such batches are now done on the reader's thread, as before. So `--from` has gained nothing yet.
