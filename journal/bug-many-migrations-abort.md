# Many migrations at once aborted with no fault

**How it showed.** An independent check under stress started 120 small migrations on six processors, and they lost their links (`stress:many_migrations_at_once_abort_with_no_fault`). It was known as K24.

**The cause.** Each started eight workers, by a count of processors that ignored affinity and quotas.

**The fix.** A host has [one pool](one-pool-of-workers.md), of a size that suits the processors which it may use. It came with [the refused work](refused-work.md).

**The test.** `test_migrations_share_workers_whose_number_goes_by_the_agents_affinity`.

**What it cost.** That entry has the times.

## On a busy machine they still lost links, and some aborted

**How it showed.** `many-migrations-at-once-lose-their-links`, on six processors that others were using too.

**The causes.** A dial is four TLS handshakes, and a hundred at once took over 2 s each. The destination counted its 3 s of silence from the first stream, while the source says nothing until it has the last.
Every lost link was then dialled again, which kept the host as busy as before, until `--resume-within` was over.
The commands that exited with 1 had started nothing: their first question to the overloaded agent was not answered within the 1.5 s that a command allows.

**The fix.** A source dials at most two links to one host at once (`dial_queue.h`), and each stream that arrives counts as life. A dial waits only while those ahead of it succeed, since a plain limit would queue a hundred dials of 3 s each for a host that is away.

These are all our runs of the script, at loads of 95 to 140 on 32 processors. The queue was not measured alone.

| build | links lost | aborted | exited with 1 |
| --- | --- | --- | --- |
| Before | 162, 726, 801, 136 | 0, 18, 48, 0 | 7, 0, 0, 0 |
| Streams count as life | 556, 210 | 5, 0 | 3, 17 |
| And the queue | 0, 30, 115, 8 | 0, 0, 0, 0 | 0, 0, 0, 0 |

**The tests.** `DialQueue.*` and `Links.CountEachStreamThatComesAsLife`.

**What it cost.** With more than two migrations to a host that is away, the others begin each dial up to 3 s later. On a long path, many migrations take longer to begin.

**What is open.** Links are still lost at such loads, and come back. Those that we looked at were lost in mid-copy, with about a hundred migrations under way, each of which ticks a hundred times a second under the host's one lock.
We take that for the cause, but did not trace it. The script stays.
