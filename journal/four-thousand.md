# Where 4,000 guests spend their time

## The problem

[slow-hosts.md](slow-hosts.md) left 4,000 forks at 13 to 17 s, where the goal is four times what 1,000 take. It blamed ticks that visit every guest.
We profiled each thread of both agents, and timed each hold of the host's lock. The ticks were only a part of it.

## Where the time goes

This is `sandboxes` at 1/16 with four times the guests, `--rtt 0ms`, on a quiet machine of 32 AMD cores that both hosts, their guests and the clients shared.
It is one run of c6dcfc7c, which has timers and all of the changes below but the last, under a profiler. It was stopped before its verification. The floor is 5.1 s.

| phase | 1,000 guests, s | 4,000, s | what the machine did with 4,000 |
| --- | --- | --- | --- |
| The survey has ended | 0.09 | 0.57 | |
| The offer is accepted | 0.17 | 0.90 | The destination makes every guest in one hold of its lock, of 0.19 s. |
| The last map is installed | 0.37 | 2.98 | **The link is all but idle:** 93 MB had crossed at 2.5 s. |
| The last guest has booted | 0.71 | 4.97 | From the start until here, 36% of the processors were idle, and guests took 34%. |
| The copy has converged | 1.67 | 9.31 | The link is full, at 660,000 pages a second. Guests take 31% of the processors, the streams 29%, and 26% are idle. |
| The first loan fails | | 10.15 | 1,216 guests were lent at 9.68 s. Only 1,833 checkpoints had come back at 10.59 s. |
| The last guest is handed over | 1.89 | 11.29 | All but 879 go without a loan. |
| The last audit has passed | 1.99 | 12.29 | From the first handover on, **54% of the processors are idle.** |
| The source has the word | 2.14 | 12.78 | 0.3 s of that is the first call for a sign of life. |

The first guest and the last are treated alike, so the tail is the commit itself. Two things stand out: 2 s in which only maps cross, and 1.9 s that go on loans which fail.

## What was changed

| change | why | what it gained by itself |
| --- | --- | --- |
| A retired guest drops its pages with `MADV_DONTNEED`, and unmaps the arena once. | Each slice of `munmap` took the file's lock of mappings for writing, a thousand times for each guest. The agent needs it for every hole that it punches, and waited behind the whole crowd. | After 1,000 guests the longest hold of the host's lock was 34 ms in one run, where it had been 100 to 200. After 4,000 it was 144 to 1,181 ms in five runs, so that is not mended. |
| The destination lists the guests whose tables need protecting again. | Every sweep of the audit searched all guests for one, under the lock. That was 122 ms with 1,000 guests, and grows with the square. | With 4,000 it is not among the first nine in the workers' profile. |
| A late lease no longer ends the last wave's departure. | The rest went back to converging, found the way back starved by those who had left, and waited. On a busy machine 1,000 handovers took 2.7 s with no loan failing. | Only its unit test shows it. |
| A loan's drag grows with the hosts' slowness, while the link mostly waits for them. | At a load of 100 to 200, `auto` took 100,000 pages a second for a slow link, and relayed 1,000 guests: 15 s and over 22 s, against 9.7 s by pre-copy. | It now chooses pre-copy there. The load changed too much between runs for a time. |
| A way back that loans have starved is probed as soon as all are home. | The next probe was up to 1.7 s away. | Mixed host 8, in simulated time, went from 4.03 to 3.04 s. |
| The destination queues as many maps as its tables have room for, and not 32 MiB. | We guessed that a full queue held the pages up. | **Nothing that we can show.** It is the sending of maps that is slow. |
| Under a ration, guests whose savings last a round take turns. A wave whose tick has had its handovers is not looked at again. One probe of etcd is asked for, and not one for each guest that is due. | Each visited every guest, and the last did so for each guest. | Not measured apart. |
| A guest without a loan is not woken by each grant. | 3,000 guests that stood still were rung 40 times a second. The threads that take handovers spent 2.4 s of the processor on waking guests. | It came after these runs. |

## What was tried on 4,000 guests

Each is one run of c6dcfc7c, on the same machine. The wait is a client's longest, and includes its way to the new host.

| | seconds | longest wait, s | loans |
| --- | --- | --- | --- |
| The defaults, with a profiler | 12.85 | 1.70 | failed |
| Larger messages of checkpoints while their line is long, and 256 handovers in a tick | 12.63 | 1.36 | failed |
| The agents at a niceness of -10 | 11.52 | 1.67 | failed |
| Guests as `SCHED_BATCH`, 20 µs of spinning for the lock, and those larger messages | 14.00 | 2.72 | failed, with 10 s of processors stolen |
| No loans at all | 10.63 | 1.37 | |

None was adopted. We had guessed that the processors were the limit, and the idle half of the machine says that they were not.
To stop thousands without trying a loan would save 1 to 2 s here. But nothing that the planner knows tells this crowd from one with few clients, whose loans may well hold.

## The figures, with every change

These are of 17d6bddd, with default flags and fresh seeds, on the same kind of machine. The cases took turns, in three rounds. The last two rows ran side by side.
Every run committed. *Stolen* is the processor time that the machine's own host took away during the drain. **Bold misses its goal.**

| case | seconds | over the floor | worst stall, ms | work kept, % | stolen, s | verified | goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `sandboxes` 1/16 | **2.13, 2.39, 2.29** | 1.69, 1.89, 1.82 | **129, 142, 115** | 90, 86, 87 | 0.1, 7.1, 0.2 | all | 2 s, 100 ms |
| The same at 1/2 | 14.53, 13.59, 13.50 | **1.44, 1.35, 1.34** | 358, 312, 258 | | 68, 3.6, 1.9 | none | 1.25 |
| 4,000 such guests at 1/16 | **12.40, 15.37, 13.53** | 2.69 in the third | 1,455, 1,963, 1,975 | 40 in the third | 6.3, 39, 6.6 | the third | 9 s |
| `crowd` 1/64 | 9.93, 10.01, 9.92 | 1.06, 1.07, 1.06 | 69, 62, 55 | 100 | 3.1, 0.3, 0.3 | all | 1.08, 100 ms |
| The same beside 32 busy processes | 13.41, 10.83, 12.55 | 1.43, 1.15, 1.34 | 262, 107, 196 | 97, 100, 98 | 49, 6.5, 36 | all | 1.5 |
| `herd` 1/16 at 10 Gbit/s | 1.22, 1.31, 1.19 | 1.74, 1.87, 1.70 | 46, 41, 23 | 100, 98, 100 | 0, 0.1, 0 | all | 1.4 s |
| One guest of `bench/few.toml`, 1/16 | 13.91, 13.84, 13.90 | 1.03, 1.02, 1.03 | 12, 8, 16 | 100 | 12, 2.9, 3.4 | all | 1.10 |
| `lumenfield` 1/128 at 100 Mbit/s | 83.8, 84.2, 85.9 | **1.65, 1.66, 1.69** | 89, 59, 74 | 86 | 46 | all | under 0.1.0's 1.43 |

A run that was not verified was stopped at the end of its drain, so its stall is only the longest wait until then. The floor at 1/2 is the 10.1 s of [slow-hosts.md](slow-hosts.md).

**The changes show no gain on `sandboxes`, and none on 4,000 guests that is beyond the noise.** Those took 13.0 to 17.0 s before, with stalls of 1.1 to 1.8 s, and the two commits did not take turns.
The stall of `sandboxes` was 90 to 111 ms in that entry, two of them without the clients' way to the new host. We have not shown whether it has grown.
The verified run of 4,000 had 1,470 recalls. At 1/2, the commit comes 1.3 s after the last handover, as before.
Lumenfield takes as many seconds as the run in [quiet-guests.md](quiet-guests.md). We have not found why its ratio is above the 1.39 of slow-hosts.md, and 0.1.0 was not run beside it.

## Mixed hosts

`simulate-drain --range --hosts mixed` draws a few large guests and some middling ones among up to 300 small ones, with writes that do not follow their sizes. A third of the hosts are ten times as slow.
In 40 draws, before the changes above, every mode committed and kept every promise. On the 29 hosts of the usual speed the default was within 0.01 s of the faster of pre-copy and relay.
On the 11 slow ones it was over 5% slower than one of those twice: by a tenth in seed 14, and 2.1 times in seed 8. The survey passes those, since no mode is easy on the guests there.
Since guests with busy clients wait for the last wave, seed 8 takes 1.89 s both by default and by pre-copy, and `ABusyCrowdOnSlowHosts.*` holds it to that. Seed 14 still takes 0.88 s, against 0.80 s by relay. The other draws were not repeated.

## What was left

[turns-at-the-lock.md](turns-at-the-lock.md) tried the first three, which shortened no drain, and sums up what stands in the way.

1. **Let pages go beside the maps.** The source sends every map before any page, on one stream, with two turns at each host's lock for each of 17,000 messages. Several maps in a message would do, or a fork's map as its difference from a sibling's.
2. **Find what holds the way back as a crowd leaves.** It carried 600 to 1,500 pages a second while the destination called itself backlogged, and the credit and the messages shrink with that figure.
   We suspect the waits for the lock, as heartbeats took 50 ms, and the digests, which share the lane in a message for each guest. Time each message of that lane.
3. **Punch holes without the host's lock,** and not on the thread that serves faults.
4. The way back is measured in bytes, and compared with one page for each reply. So a crowd with small writes can pass for starved.
5. At 1/2, 1.3 s go on the audit after the last handover. Try a relay there, or audit the pages that are cold while their guests are at home.
6. `tuning.h` has as many constants as before.
