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
