# Where a dense host's time goes

## The problem

`dense` at 1/16 took 11.8 s as its scenario has it, and 5.2 s with `--rtt 0ms`, which was still 3.3 times the bare loop. Its stalls were 98 to 375 ms.
The drains below ran on a virtual machine of 32 AMD cores, at 3aebd863, which has throwaway switches and frame pointers. Each figure is one run.

## The delay line

Any round trip puts the benchmark's own delay line in the path, and that had one thread for each way. Now a tap has a queue for each 2 Gbit/s, up to 16, and each queue has a thread.
The kernel keeps a connection to one queue. Links under 4 Gbit/s, and unshaped ones, have one queue as before. **This is a gain of the instrument, and no drain is faster for it.**

With six queues `dense` took 9.0 s, and with sixteen and no steering of received packets 9.7 s, while other tenants stole 2.4 and 4.1 cores. A first run took 34 s, with 9.2 cores stolen and memory that the machine had never touched.
The line still copies each byte three times on the processors that both hosts need. In a drain of `sandboxes` it used 6.5 processor seconds, which is more than the source's streams did.

## The profile

This is `dense` with `--rtt 0ms`, in a drain of 5.3 s.

| threads | processor seconds | largest parts |
| --- | --- | --- |
| The source's streams | 29.4 | The cipher takes 6.4, the copy from frames 5.7, and the copy into sockets 2.6. |
| The destination's streams | 26.7 | The cipher takes 6.5, the copy into frames 3.7, and the copy from sockets 2.0. |
| The guests | 19.0 | |
| The destination's workers | 14.2 | They audit, and make huge pages. |
| The source's workers | 9.1 | They audit. |
| The way back, control messages and guests' faults | 9.3 | |
| The benchmark and its clients | 4.5 | |

That is 112 processor seconds, or 3.5 s on 32 cores with none idle, where the goal is about 2.2 s. No single function has more than 6% of it.
So no change to a lock can meet the goal on one machine. The work itself must shrink by two fifths, and a fifth of it is the guests' and the clients'.

## What was tried

`uniform` is at 1/8, unshaped, with TLS.

| | `dense`, s | its stall, ms | `uniform`, s |
| --- | --- | --- | --- |
| As it is (the last two of `dense` under `perf`) | 5.53, 5.28, 4.89 | 88, 163, 80 | 2.01, 2.05 |
| Every mutex spins before it sleeps, and spinners only read | 4.91 | 80 | 1.88, 2.00 |
| Eight huge pages in one call | 4.96 | 112 | 1.92, 1.96 |
| Streams are called up four times as fast | | | 2.10, 1.98 |
| Those three together | 5.84, with 1.7 cores stolen | 87 | 1.88, 1.91 |
| 6 workers, not 16 | 4.97 | 63 | |
| No steering of received packets | 5.76, with 1.5 cores stolen | 131 | |

None gains more than about 5% by itself, and none is in the product. [streams.md](streams.md) suspected a convoy on the receiver's mutexes, and the second row speaks against that guess.

**Huge pages in batches may matter on a busy destination.** As far as we know the kernel, each `MADV_COLLAPSE` first waits for a kernel thread on every busy processor, and all of a machine's calls take turns at that.
Under a load of 280 on 32 cores, a loop took 12.6, 3.4 and 6.7 ms for each huge page singly, and 1.0, 0.6 and 3.0 ms in eights.
Under a like load, and with a heavy profiler attached, `dense` at 1/64 once took 414 s; we did not establish that this was why.
99de626b makes batches on links faster than 1 Gbit/s. It passes its own tests, the outcome tests and a thousand seeds, but came too late for a whole run of CI, and so is not in 0.2.0.

## The stalls

In the timeline of `dense`, no client waits for more than 10 ms until guests are lent. From then on each fifth of a second has a wait of 26 to 88 ms. The longest fault of a run takes 28 to 70 ms.
In `sandboxes` the link is idle for 0.8 s, and then nearly full for a second. Some 770 guests are then handed over in 0.6 s. Meanwhile the link falls to an eighth of its rate, and clients wait longest, for up to 189 ms.
So the stalls come with loans, and not with the copy. We did not find what a lent guest waits for, since our profile of sleeping threads recorded nothing usable.

## What was left alone

- The claim's locks cost the destination's workers 0.3 of their 6.6 processor seconds with 1,000 guests. They are still quadratic, but they are also what keeps a new agent from freeing a live guest's frames.
- The idle link while maps are made, `vm dump`, and the return of memory are as [crowd.md](crowd.md) and [template-speed.md](template-speed.md) leave them.
