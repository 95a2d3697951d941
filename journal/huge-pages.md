# The first touch

## The problem

At 25 Gbit/s a drain took 1.33 times the floor, and the destination used 0.67 cores at 1 Gbit/s. A
profile of the fast case put a quarter of the receiving threads' time, and half on an unshaped link, in
the release of a kernel spinlock. We took it for the lock of the arena's page cache, which every first
touch of a 4 KiB page takes.

## The options

Filling a memory file, in GB/s. Memory that has lain free for a few seconds goes back to the
hypervisor, and is *cold*.

| | 1 thread | 8 threads | 8 threads, cold | 16 threads, cold | freeing 16 GiB |
| --- | --- | --- | --- | --- | --- |
| 4 KiB pages, `MADV_POPULATE_WRITE` | 1.0–1.1 | 3.2–4.2 | 4.1 | 3.9 | 5.2–5.9 s |
| huge pages, `MADV_COLLAPSE` | 0.4–1.6 | 6.4–11.3 | 2.9 | 5.1 | 0.1 s |

`MADV_COLLAPSE` needs no privilege and no reserved pool, unlike hugetlbfs. Where the kernel or the file
cannot do it, frames land as before. When to collapse:

| design | result |
| --- | --- |
| In the thread that lands the frames | Not built. A cold huge page takes 5 ms, of the 8 that the socket holds. |
| Everything, as soon as it is reserved | No gain at 1 Gbit/s (0.63 cores against 0.58), and memory is taken long before it is needed. |
| **In the background, half a second ahead of where frames are landing** | Below. |

With that one change switched off and on: 1.283 against 1.193 times the floor at 25 Gbit/s, 1.67 against
1.40 s unshaped, and 0.64 against 0.58 cores at 1 Gbit/s.

It has costs. Small pages can reuse scraps of warm memory, and huge ones cannot: on a machine that
gives free memory back, the destination took 0.78 cores, of which 0.31 were this, against 0.67 before.
And the kernel may fail to split a huge page of which only a part is freed ([bugs.md](bugs.md)).

## Before the first frame

- **Shares get their frames first, in the order that they are sent.** They used to get them as each
  table first named them, which scattered them. Pinned like linked template frames, they can also land
  while the tables are being built, and that hides most of the building.
- **The books are prefaulted without the lock.** With a clock reading taken out of the loop over
  frames, the receiving threads' hold of the lock fell from 1.9 s to 0.7 s at 25 Gbit/s.
- **The table of descriptors is grown at the start.** With these two, the wait before the copy went
  from 0.17 s to 0.08 s at 1/16.

We first sized the early messages from the first samples of the link's rate. The simulator found two
heartbeats that arrived together, and so a message of 2 MiB on a link of a few Mbit/s. Now a link gets messages
to match what it has delivered.

## Waking outside the lock

Ringing a guest takes some 20 µs here, and was done under the host's lock: on a busy machine, letting
out forty replies held it for 3 to 6 ms. Rings now wait until the lock is released. That saved 0.04 to
0.05 cores on each host. We expected shorter stalls too, but a quiet machine shows none (9.0 against
9.9 ms).

## What did not help

Shorter scheduler slices changed nothing. Real-time priority saved 0.09 cores in its one run, and gave
a stall of 69 ms. Windows three times as large gained 1 to 2% at 25 Gbit/s, which is within the noise, and
nothing at 10. Twice the background threads were slower (1.28).

Preparing 4 GiB from the first frame on took an unshaped drain from 0.79–0.85 s to 0.73–0.77 s, on a faster
day than the figures above. But a slow link would pay for all that at once. Looking 2 or 4 s ahead, which
spares it, gained nothing clear (0.79–0.86 s), so it stays at half a second.

## What is left

At 1 Gbit/s the destination still takes 0.50 to 0.62 cores. The largest parts are the cipher (0.09),
waking guests (0.05) and the kernel's TCP (0.1). Kernel TLS would have a faster cipher than Debian's
OpenSSL, but our machines' kernel lacks it. On an unshaped link the source's lock is held two
thirds of the time, over half of that by the survey and the audit.
