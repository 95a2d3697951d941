# One pool of workers

## The problem

With six processors of a larger machine, 120 migrations at once lost their links and aborted, though nothing had failed.
`hardware_concurrency()` ignores affinity and quotas. So each migration started eight workers, and every waiter for the host's
lock spun for 300 µs, which is meant only for machines with processors to spare. Heartbeats waited behind them.

## The design

`usable_processors()` goes by affinity and by the cgroups' quotas. A host has one pool of half as many workers, from two to
eight, which exists only while there is a migration. Jobs take turns slice by slice, and one that is alone keeps every thread,
so a single drain on 16 processors or more has its eight workers as before. The 120 migrations now commit in 5 s, with no link
lost. The two changes were not measured apart.

On a busy machine, any change in a single drain's time was lost in the noise. `caravan bench scenarios/lumenfield.toml --scale 1/128 --mbit 0`,
in turns with 0.1.0, and with this release's other changes so far:

| processors | 0.1.0, s | now, s |
| ---: | --- | --- |
| 32 | 0.59, 0.40, 0.83 | 0.53, 0.55, 0.84 |
| 4 | 1.29, 1.69, 1.82 | 1.18, 1.75, 2.13 |

A fixed pool has a danger that separate workers had not: a slice that starts a guest's process can hang with the disk, and
could take every thread from the drain that is meant to empty that host. So when the queue has not moved for a second, the
pool gains a thread, which ends when it is idle.

Not changed: each migration still has its own threads for its link and its clock. Of the 91 threads of an agent at rest on 32
processors, 32 are gRPC's, which sizes them itself, and 36 are the spares that let a host at its limit of processes be drained.
All of those sleep.
