# Drains on a machine that is starved of processors

## The problem

Four benchmarks of `test_programs.py` failed in one run of the suite, while the machine's own host took over half of its processor time and several benchmarks ran at once.
One left its reason. `dense` at 1/1024 had 10 to 15 MiB left, and went between `lent` and `copying` until P10 ended it. The link carried 2.4 MiB a second, the round trip was 161 ms, and a stop was reckoned at 26 s.
Of `lumenfield` by relay, and of `storm` and `heavy` with `--commit each`, we know only that each exited with 1 within a minute. So P10 was not their cause, and **which of the causes below it was is not known.**

## How it was reproduced

The four ran on one to three cores of a machine with a load of 200 to 700. In a second series a script also stopped and continued each of the benchmark's processes at random, for half of the time or more. The stops had a median of 8 to 30 ms, and a few lasted for 1.5 s.

| outcome | only starved | also stopped at random |
| --- | --- | --- |
| It committed and was verified, after 22 to 137 s. | 11 | 3 |
| The benchmark gave up on a call to an agent or to the registry. | 1 | 6 |
| "Stood still for a whole lease, while its commit waited." | 0 | 3 |
| The destination did not confirm a round in time, in a drain that had lost its link several times. | 1 | 0 |
| It was refused, since a handshake on the data port took too long. | 2, which shared one core | 0 |
| It came no nearer to its end. | 0 | 0 |

## What was changed

**The benchmark waits for its hosts.** It asked them as an operator does, who is told after 1.5 s that a host does not answer. `heavy` failed so at rest, before any drain, as its 40 guests began to run.
Each call that may be made twice is now repeated for up to 30 s. The making of templates and guests is not, and four of the seven failures in that row came there or earlier, all in the second series.

**A starved host tries a stop before it gives up.** A stop was reckoned at the present rate. But on such a host that rate is low because of the guests, their clients and their failing loans, and a stop ends all three.
If a migration has been stuck for 30 s and its source misses half of its ticks, a stop is now reckoned at the best rate that the migration has seen. The protocol still ends one that takes too long.
The ticks tell this from a link that has fallen, where such a stop would be in vain. A destination that alone is starved is not recognised.

**Its gain was not measured.** No run of ours got stuck in that way, with or without it, so only `WavePlanner.ExpectsAStopToRelieveAStarvedHostButNotASlowLink` shows it, with figures like those of the failure.
A first version applied from the ladder's last step on, which a failed loan can reach at once. With it `dense` took 122 s and stalled for 4.1 s, beside 100 s and 3.1 s without it, in one run each. So it became the last resort.

## What stands in the way

- **A guest that gets no processor for a lease during its commit cannot be told from one that is frozen.** P4 has its clients answered within a second, so it goes home, and that ends the migration. With `--commit each` there is such a moment in every round.
  To wait longer on a starved host would break P4. To try the round again would not, but needs a new message before the commit has won, and after it a way to go on from a take-back. Neither was built.
- **With a round trip of 350 ms or more on a short path, nobody is handed over,** since too little of any lease is left. `simulate-drain` shows that with 36 small guests, `--slow 60` and `--load`, and P10 ends the drain.
- A handshake on the data port has a few seconds, and a drain whose first one fails is refused.
