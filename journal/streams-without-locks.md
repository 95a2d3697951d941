# Streams that take no lock for a page

## The problem

An unshaped drain of `lumenfield` at 1/4 took 3.4 to 3.7 s, twice its limit, while ten of 32 cores were idle ([data-path.md](data-path.md)).
For each message a stream took `frames_lock` twice on either host. On the destination it also took the guest's mutex, which all 16 streams wanted at once, the mutex of the huge pages, and the kernel's lock of the mappings.
None was held for long. But with more threads than cores a holder loses its processor for milliseconds, and then every stream sleeps. So the aim was to share nothing that one stream could hold against another.

## The design

- **A pin is an atomic count** (`Pins::add_mapped`). A bit in that count says that the frame has references. While it is set, anybody may add or remove a pin without the lock, since no pin can then be the one that frees the frame.
  A reader pins what the table shows, and reads the entry again. If that has changed, it drops the pin and takes the lock.
- **A page's first bytes land under a shared lock** (`Receiver::claim_first`). Its Map has given it an absent frame of its own, so all that is left is to swap its stamp from 0 and to pin that frame.
  Pages that are sent again, stale lists and handovers take the same lock alone, and go the old way. Those are 1% of the messages of `lumenfield`.
- **Huge pages are made in runs of eight, half a second ahead.** A run takes the kernel's lock of the mappings twice, where each block did. A stream reads a block's state without a lock.
  The old code also had a race: a second stream could touch a block that the first was about to make huge, which left all of it in small pages.
- **Frames in huge pages are filled by stores that pass the cache,** with no call to populate them.
- **One stream at a time takes news to the host's lock.** Before, another joined the line every millisecond.
- **Differences are looked for in one message of 16,** once 64 in a row have had none. Each look takes `frames_lock`, which cost the streams 0.8 to 3.4 s.
- TLS reads 264 KiB from the socket at once, and not a record. A copy or a hash asks for all of the next page, and not only its start.

We thought of reading frames without pins, and checking their generations afterwards. But to read a frame that has been freed meanwhile gives it memory again.

## What each change gains

A quiet machine of 32 AMD cores without AVX-512. This is `lumenfield` at 1/4 (17.9 GiB), unshaped, with TLS, whose limit was 1.7 to 1.8 s.
**These are runs of uncommitted builds,** with throwaway switches and timers, and without the final comparison with twins. Each figure is one run, so a difference of under 5% is not shown.
Runs in which the machine's own host took more than a core away are marked, and say little.

| | seconds | processor seconds a GiB | verdict |
| --- | --- | --- | --- |
| 7906e56e | 3.71 | 1.97 + 1.86 | Earlier runs took 3.41 to 3.52. |
| **First step:** pins, first landings, stores and reads, with a short queue | 3.05 | 1.85 + 1.57 | |
| With every page claimed under the exclusive lock | 5.13 (2.5 cores stolen) | 2.00 + 1.93 | The shared lock is most of the gain. |
| Asking for all of the next page | 2.95 | 1.76 + 1.57 | Taken. |
| Ordinary stores; a system call for each record | 6.58; 4.86 (12 and 8 stolen) | 2.20 + 1.90; 2.03 + 1.74 | Their own gain is not known. |
| No window limiter | 2.88 | 1.77 + 1.54 | Not taken. It gained nothing after the second step. |
| 12 streams; 24 | 3.11; 3.05 | 1.85 + 1.61; 1.90 + 1.62 | 16 stay. |
| Messages of 32 pages | 3.42 | 1.89 + 1.69 | |
| All streams and full messages from the start | 3.05 | 1.92 + 1.63 | It starts 0.03 s sooner. |
| Each stream owns 512 frames, and makes their huge page itself | 6.40 (6.9 stolen) | 2.12 + 1.87 | See below. |
| **Second step:** huge pages in runs and far ahead, one bearer of news, fewer looks for differences | **2.87** | 1.78 + 1.68 | Streams spent 1.1 s on huge pages, against 4.5 to 7.5. |
| Both ends of a stream kept to one pair of cores; to different pairs | 2.85; 2.99 | 1.83 + 1.66; 1.91 + 1.67 | Not taken. |
| Streams at a lower priority, with large buffers and no limiter | 2.96 | 1.87 + 1.62 | Not taken. |

All rows after the second had a queue of chosen messages four times as long, and Intel's cipher. The same build took 3.07 s without that cipher and 3.05 with the short queue, so neither was taken.
The cipher would spare a machine with AVX-512 about a seventh of its work, but we still have no quiet one on which to show that for a whole drain. It is in 84f4dbf6.

**Streams that own blocks** were the plan, and are not in the product. Sixteen threads that each advise their own huge page queue on the kernel's lock of the mappings: a page took 3 ms, of which clearing it is 0.2.
Owning a block would also keep it in the cache between its clearing and its filling, which stores that pass the cache make needless. What a block was meant to gain, no lock for a page, is had without it.

**A wrong guess:** we took the short lookahead for right, since it kept cleared pages in the cache. But six guests' tables are built side by side, so their frames are interleaved. The first of them runs through the arena six times as fast as its bytes come.

## The start

Of the 0.34 s before 1% of the bytes had gone, the survey took 0.10, giving the shares their frames 0.11, and the maps 0.12. The shares now get their frames in runs.
Guests of one template all queued to enter the same shares, so each survey now begins at a different slice, and twelve run at once.

## The product as it is

[figures.md](figures.md#the-fast-cases-at-bcc4ce99) has bcc4ce99, which is the planner of c879a32b merged with 62736001, and throwaway scripts. It took 2.96 to 3.19 s where 7906e56e took 3.4 to 3.7.
It was admitted after 0.17 to 0.19 s, against 0.22 before the changes to the start, and at 3/4 after 0.42 to 0.48 s against 0.56 to 0.69. Those two changes were timed only together.

**It is slower than the second step's 2.87 s, and we do not know why.** The destination took 1.9 to 2.0 processor seconds a GiB, against 1.68. This was another machine of the same kind, and a build without the longer queue or Intel's cipher, but with other work merged.
Try those two again first: they were dropped on the evidence of the first step, when the destination still waited for its huge pages.

The drain with linked templates gained nothing: 1.65 to 1.79 s, where [such guests took 1.45 to 1.71](audit-by-frame.md). Its admission still takes 0.48 to 0.64 s.
A pin now costs an atomic addition, and that drain pins each of 4 million frames twice before it begins, which may have undone the survey's gain.

## What stands in the way

- **The processors are full.** In the second step's run the agents used 62 processor seconds, and in a profile of `dense` the guests and their clients used 20 more. The bare copy has no guests, and at most 54 in all.
  Once the link was full, about 28 of the 32 cores were busy. So 1.4 times the limit needs a sixth less work, and no more waits can be cut to get there.
- **What could go.** The audit is 8.4 processor seconds in `dense`, and could be joined with the copy only for a guest that is handed over before its pages are sent. TLS copies each byte twice more than a record layer of our own would.
  The source's first reading of a guest's frames takes page faults, which are a twentieth of its streams' time, and could be taken while it waits for admission.
- **The start and the end** leave the link idle for 0.4 s of 3.1, and for 0.8 s of 8.3 at 3/4. That is also all that `25g` misses its goal by.
- **Stalls come from waiting for a core.** Even with few guests lent, the worst reply in each tenth of a second takes 20 to 30 ms, since it passes some eight threads on a full machine.
  In one drain the host's lock was held for over 3 ms 54 times, and at most for 14. Nearly every such holder had used under a millisecond of a processor: it was waiting for another lock, or had lost its core.
- **The way back is still one lane.** In `dense` the source's thread for it was busy for 1.9 s of 3.3, and no function was over a tenth of that. The worst stalls come at the end, when all guests are lent and both audits use every core.
  Several lanes need each guest's checkpoints kept in order, and the frames for staging shared out. That was not begun.
  Giving the streams and workers time slices of 20 ms did not help (4.05 s and 124 ms, in one run). With the streams at nice 10 and kept to groups of eight cores, one run of an uncommitted build stalled for 75 ms.
- **At 1 Gbit/s,** in a profile on a busy machine, half of the agents' time was in the threads that serve lent guests' clients, and not in the copy.

## Templates

An upload's pieces have 64 KiB, and for each the agent cleared a buffer of 1 MiB, which was a fifth of its work. They are now gathered into whole slices, which other threads hash and store.
A template's file was synced after every 4 MiB. Here `dd` wrote 181 MB/s in that way, and 642 with one sync. Now eight such slices are under way at once.

**Neither gain has been shown for a whole command.** In one run of bcc4ce99 with 4 GiB, `template create --from` took 10.1 s, `template copy` 5.7 s on loopback, and `vm dump` 6.6 s. The runs beside cc9486b8 were not reached.
All three are far from their goals of 3 s, 1.2 times the floor and 2 GB/s. An upload and a dump each cross one gRPC stream, and a template's file is written only once all of it has come.
