# Streams without the host's lock

## The problem

An unshaped drain carried 30 Gbit/s, where a bare loop of sockets, AES-GCM and one hash a side carries 80. Each message took the host's lock twice on
each host, and its pages were chosen one by one. Maps were installed by the stream that carried them, so the link idled at the start.

## The design

| option | why not, or why |
| --- | --- |
| Larger messages | They leave the cache between two copies, and had gained nothing when tried alone. |
| A range of pages for each stream | Not built. A page that a guest waits for would sit behind 4 MiB on one stream, the pacer would have to charge ranges, and every carrier would change. |
| **One queue of chosen, stamped messages, for all streams** | Chosen. It holds 2 ms of the link and pins nothing. The stream that finds it half empty refills it, and the others go on. |

The destination lands without the lock, and takes it once a millisecond, or when a guest waits for what has landed. Workers install the maps.
A guest's own pages follow once the stamps of its maps have settled, which needs no new message. A third of the simulator's seeds choose ahead, though their links are slow.

## What each change gains

A quiet virtual machine of 32 AMD cores, at d682ab39 with throwaway switches. The bare loop carried 83 Gbit/s with AES-GCM, and 97 to 111 without.
This is `uniform` at 1/16, unshaped, with TLS. Each row is one run, and the first shows the noise. Release 0.1.0 was not run beside it; on like machines it had taken 1.40 to 1.79 s.

| | seconds | cores for each Gbit/s | stall, ms |
| --- | --- | --- | --- |
| As it is, twice | 1.05, 1.11 | 0.49, 0.52 | 19, 25 |
| With the lock for every message | 1.24 | 0.53 | 14 |
| A stream does not make a huge page that the workers missed | 1.15 | 0.50 | 22 |
| No private pages before the guests have booted | 1.10 | 0.49 | 17 |
| OpenSSL's own cipher | 1.09 | 0.50 | 27 |
| TLS reads 70 kB ahead | 1.08 | 0.50 | 19 |
| Tried: 10 streams, not 16 | 1.08 | 0.48 | 20 |
| Tried: at most 500 kB unsent in a socket | 1.04 | 0.48 | 27 |
| Tried: no window limiter | 1.13 | 0.51 | 35 |
| Tried: huge pages only 64 MiB ahead | 1.06 | 0.48 | 15 |
| Tried: the streams make all huge pages, 8 MiB ahead | 1.11 | 0.49 | 15 |
| Tried: no `MADV_POPULATE_WRITE` | 1.12 | 0.48 | 22 |
| Tried: spin 20 µs for the host's lock, not 300 | 1.20 | 0.48 | 19 |

Only the lock's gain is clear of the noise. Without TLS it took 0.97 s. `lumenfield` at 1/4 took 3.76 s, which is twice the bare loop's time, at 0.48 cores for each Gbit/s.
The goals were 0.6 s, 1.25 times and 0.33 cores.

## Wrong guesses

- **The cipher.** Intel's library seals 20 GB/s on a core with 512-bit AES, where OpenSSL 3.0 seals 3.8 and libgcrypt 5.0. By its profile the quiet machine has no AVX-512,
  and there it sealed under 3 GB/s and gained nothing. It stays for the processors that have, where no whole drain has been timed on a quiet machine.
- **Sending from frames and receiving into them.** The bare loop carried 97 and 111 Gbit/s so, and 98 and 103 with a copy through 256 KiB on each side, at the same cost in cores.
  It would keep frames pinned while a socket waits, and need claims that can be given back. So it was not built.
- **An audit that failed in every drain** was a guest program left over from an earlier build.

## What is left

- A third of the machine idles at the steady 50 Gbit/s, and neither streams nor windows change that. All streams land the same guest, and take its mutex and
  `Receiver::presence_` for each message. Their waiters sleep at once, so we suspect a convoy. That has not been measured.
- Almost nothing crosses for 0.1 s after admission, 0.2 s at 1/4, and 0.5 s for `sandboxes`. The maps are encoded and parsed on one stream, and pages wait behind them.
- `dense` and `sandboxes` at 1/16 took 12.3 and 3.7 s, and ran at a flat 1.5 to 1.9 GB/s. They name a round trip, which puts the benchmark's delay line in the path.
  That had one thread for each way, and was the limit. [dense.md](dense.md) goes on from here.
