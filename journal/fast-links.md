# One lock, at 25 Gbit/s

## The choice

All of a host's logic runs under one lock, and releases it to copy and to hash. That is what lets the
simulator run the real code. The question was whether it could carry 750,000 pages a second.

Lumenfield at 1/4, TLS, on a quiet 32-core virtual machine:

| step | 25 Gbit/s: over floor, stall, work | 10 Gbit/s |
| --- | --- | --- |
| As tuned for 1 Gbit/s | 2.46, 188 ms, 53% | 1.52, 88 ms, 79% |
| A cursor for cold frames; spin 40 µs before sleeping; do not wait for frames to be freed (b01eebd) | 1.30, 194 ms, 69% | 1.07, 81 ms, 89% |
| Credit by waiting in line; background threads queue behind urgent ones (f06ed38, 9b9b0fa) | 1.45, 22 ms, 99.9% | 1.08, 21 ms, 100% |
| Larger batches, and no second wait in the queue (9f5af3d) | 1.32 to 1.34, 30 to 40 ms, 99.7% | 1.10 to 1.11, 21 to 24 ms, 100% |

## What was wrong

- **We guessed first touch, and it was a search.** The first 3 GiB seemed to cross at a quarter of
  the speed of the rest. In fact no frame had been sent yet: each allocation searched the free list
  from the start, and building the tables took about 3 s.
- **A mutex is a convoy.** It was held 57% of the time, for some 70 µs a turn, yet the mean wait was
  0.6 ms, because each waiter slept and had to be woken.
- **Spinning alone is unfair.** Spinners overtook sleepers for up to 75 ms, and the sleepers were the
  threads that replies waited for. Now bulk and audit threads queue, one at a time, and give way.

More streams (24 or 32 instead of 16), a longer standing queue, and plain page faults instead of
`MADV_POPULATE_WRITE` made no difference that we could tell from noise.

## What came next

That left the first touch of the destination's memory, and a tenth of the floor before the first frame.
[huge-pages.md](huge-pages.md) takes both up, and reaches 1.17 to 1.19. On a fresh virtual machine the
hypervisor's own first touch is still the limit, at 1.7 to 1.9.
