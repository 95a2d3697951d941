# What a page costs

## The problem

At f70948f a drain on an unshaped link took 1.47 to 1.59 s, where e3a8a32 had taken 1.28 to 1.32 s. At 1 Gbit/s the agents used 0.55 and
0.67 cores, where they had used 0.48 and 0.57. Between the two commits the source had begun to check the pages that lent guests read
([audit.md](audit.md)), and several small faults had crept in.

## What profiles showed

These are cores in single profiles of lumenfield at 1 Gbit/s, on a busy machine.

| fault | mended by | before | after |
| --- | --- | --- | --- |
| The audit's sweep still pinned its pages when it tried to make them writable, so every first write on loan faulted. | Letting go first. A scripted test now looks at the page table. | 0.098 in the destination's thread for faults | 0.042 |
| Each page of a read set cost four cache misses in a row and `frames_lock`. A private page was hashed by the sweep, and again when it was first read. | The source's sweep keeps each page's hash, so the check is one look at one table, with no lock but the host's. | 0.053 | 0.013 |
| Fifteen bulk streams that 1 Gbit/s does not need each woke a hundred times a second to see whether they were needed. e3a8a32 did that too. | They sleep until they are called up, or a keep-alive is due. | 0.037 | 0.014 |
| `std::ranges::copy` of a page is a loop over bytes, and a `memcpy` of exactly 4 KiB is an instruction that is slow on cold memory. | `copy_page` calls the C library, and `Arena::visit` asks for each frame two frames ahead. | 660 ns for a scattered page, in a bare loop | 330 to 360 ns |
| Allocating a frame took four atomic additions, under a lock. | `FramesCount` | Not measured alone. | |

The audit still hashes every page on both hosts, from the frames, and every checkpoint's reads are still checked. One thing has moved. A private page that is read
after the sweep has passed is compared with the source's copy as the sweep found it, and not as it is at that first read. That was already so for shared frames.
A page that a checkpoint replaces is still hashed afresh, from its new frame.

The table costs 8 bytes for each page of a lent guest. It did before too, but only where the guest read. The source's agent peaked at 35 MiB
for 30 at scale 1/64, and at 320 MiB for 275 at 1/4, against e3a8a32, which has no such table.

## Wrong guesses

- **That these faults were the whole difference.** With them mended, and before streams were dialled with cubic, the cores at 1 Gbit/s were level
  with e3a8a32's (0.42–0.49 and 0.52–0.62, against 0.45–0.47 and 0.55–0.59, in three alternating runs at 1/64). But unshaped drains took 1.33–1.59 s, median 1.46, against
  1.22–1.73, median 1.42, in nine runs each. The median guest's stall at 25 Gbit/s was 21–35 ms against 17–30.
- **That the table of hashes could be guarded by the audit's mutex.** It could, but then the host's lock waits behind a sweep. Its entries are atomic now.
- **That reading an untouched table is free.** The kernel maps its page of zeros, and the write that follows interrupts every processor that the agent runs on.
- **That the slow start matters most.** It is plain in a timeline, but a quicker one gains less than smaller messages do, as the next table shows.

## What limits an unshaped link

Each row changes one thing, on top of the mended faults and of dialling with cubic. There were six rounds of all rows, on a quiet
virtual machine with 32 AMD cores. A cell is the median, and then the range.

| change | seconds | worst stall, ms | source's cores | destination's |
| --- | --- | --- | --- | --- |
| None | 1.35, 1.25–1.64 | 28, 17–35 | 7.1 | 6.9 |
| Dialling with BBR, as before | 1.40, 1.31–1.65 | 22, 18–30 | 7.8 | 6.9 |
| At least four streams | 1.29, 1.24–1.44 | 26, 20–29 | 7.6 | 8.1 |
| That, with messages of at least 64 pages and a first window of 512 KiB | 1.28, 1.24–1.43 | 19, 16–29 | 7.5 | 8.1 |
| No `MADV_POPULATE_WRITE` before landing | 1.30, 1.24–1.39 | 21, 18–30 | 7.4 | 7.5 |
| At most eight streams | 1.28, 1.20–1.34 | 14, 12–26 | 6.3 | 4.9 |
| Messages of at most 128 pages, not 512 | 1.23, 1.15–1.26 | 16, 14–20 | 6.3 | 6.6 |

Larger messages had helped while all work on pages needed the host's lock ([fast-links.md](fast-links.md)). Now they hurt. We take the reason to be that 2 MiB
do not stay in a processor's own cache between the two copies, and that a guest's last pages wait behind sixteen such messages. A quicker start
would lengthen the queue on slow links. Eight streams might not be enough for TLS on slower processors, and we did not try that. Sending
from frames and receiving into them was not built: with TLS, which is the default, it would save one copy in three on each host, and need pins in the transport.

## Against e3a8a32

These are three alternating runs each on that machine, of e3a8a32 and of e306375 with messages of at most 128 pages. A cell has all three runs in their order.
The first two of e3a8a32, `unshaped` and `25g`, were the first on a fresh machine, and probably met memory that had never been touched.

| case | build | time | worst stall, ms | source's cores | destination's |
| --- | --- | --- | --- | --- | --- |
| `unshaped` | e3a8a32 | 1.56, 1.25, 1.28 s | 34, 22, 13 | 4.7, 7.2, 7.7 | 11.3, 8.3, 7.2 |
| | new | 1.20, 1.21, 1.17 s | 14, 18, 13 | 6.4, 6.2, 6.7 | 6.4, 6.2, 7.0 |
| `25g` | e3a8a32 | 1.545, 1.142, 1.160 floors | 48, 24, 32 | 4.7, 6.5, 6.8 | 14.7, 6.3, 6.9 |
| | new | 1.177, 1.176, 1.215 | 22, 16, 25 | 5.6, 5.9, 5.8 | 5.9, 5.9, 7.0 |
| `10g` | e3a8a32 | 1.047, 1.048, 1.048 floors | 20, 20, 22 | 2.3, 2.5, 2.5 | 2.3, 2.3, 2.4 |
| | new | 1.064, 1.069, 1.062 | 17, 17, 20 | 2.2, 2.4, 2.3 | 2.3, 2.4, 2.3 |

So the stalls are shorter, but `10g` and `25g` take some 2% longer, with no more bytes sent. We have not found where that time goes, nor whether the smaller
messages have a part in it.
