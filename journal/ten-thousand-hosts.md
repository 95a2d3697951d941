# Ten thousand hosts

## The questions for more machines

The development machine has 32 shared cores and allows 32,768 threads in all. On it, 2,000 hollow hosts took 160 s to join, at a load of 200, and a drain took 44 threads.
So it cannot say whether 10,000 hosts recover from a standstill, in which each has a thread, nor how long a command takes. One quiet machine of 32 cores can.

It cannot hold 1,000 drains either, and nor can that one. Whether a roll keeps them busy, also with far sites and faults, needs several machines.

The one machine left the standstill open too. Its hosts had not recovered after 100 s, but they took all 32 cores, and 38% of that was the kernel's search for free ports, of which the hosts' own listeners held 20,000.
Whether the members recover needs hosts that share neither ports nor processors with them.

## Hollow hosts

A real agent keeps about ten threads while it is idle. A hollow host has one only during a heartbeat, and builds its API server when somebody calls. Fibers would have needed a gRPC that can wait on them.
Two faults of the test bed cost a run each. A roll takes sites in order, so all 1,000 drains fell on three machines. And the ticks of 280 migrations' ends took all of 8 cores, so timers now have 20 ms of slack.
The page that had the figures of 1,000 real agents is `bench/fleet.md` at 88c9ed3.

## A standstill of the members for 10 s

These are single runs on 12 machines. Each row adds to the one before, and the changes within a row were not measured apart.

| | all well after | live hosts given up |
| --- | --- | --- |
| 2,000 hosts on the development machine, before any change | 19 s | none |
| 10,000 hosts | never: none was well after 90 s | none in the first minute |
| Pings every 5 min, four pollers, and a member accepts only as fast as gRPC reads | 97 s | about 3,500 |
| More memory for connections, and later second tries at a slow member | about 85 s | about 2,100 |
| A set of the newcomers, a host stays with its keeper, and longer pauses after refusals | 8 s | none |

At first an unanswered ping ended each host's connection. All then dialled all members, which accepted faster than they shook hands, and pushed each newcomer out before it was done. Each member took some 55,000 connections in a minute.

The guess that gRPC's memory quota ended connections was never confirmed, and that row gained little. Counting threads showed more: a member was at its limit of 768 with half of its cores idle.
Every call searched the list of 2,048 newcomers under one lock. A member out of threads refuses, so hosts went to one that was not their keeper, were told that it was busy, and stayed there. Only some 175 a second can change keepers.

After the earlier standstills one member had most of the load, and `vm list --limit 20` took up to 1.1 s. So a host now goes back to its own member every few minutes.

## A restart of every agent

This is not mended. With two members, and 42% of the hosts 100 ms away, 7% were well after 98 s. Only heartbeats have a limit on how many may wait for etcd, and a start makes a dozen other calls.
The likely cause is that those time out and are repeated. A limit for them has not been tried.

## Fewer heartbeats through etcd

A new host voids the answers of the 16 hosts before it in the ring of neighbours. A member's start voids none: a member that has kept running knows that no data was lost, and hosts rejoin at their next other call.

Reads that would have to wait for etcd go as one request. This did **not** shorten the fleet's first start, which took 165 s on one machine before it and 160 s on twelve after it. Its gain by itself is not measured.
A host's first start is 39 entries in etcd's log, mostly reads that must not be stale. Those of a template's name still make etcd walk all of its holders.

## Listings

With [the catalogue](catalogue.md), on one quiet machine of 32 cores, `host list` took 0.35 to 0.38 s, `vm list --limit 20` 0.07 to 0.09 s, and a placed drain 0.27 to 0.36 s.
`vm list` took 885 MiB while it built both its text and its JSON, and 447 MiB with only one.

## Rolls

A step begins and ends at most 128 hosts, so that it fits one transaction. With 1,000 drains a step took 1.8 s, of which the runner computed a fifth, and that limit seemed to hold the roll back.
It was a wrong guess. With 384 a step took 3.6 s, the roll was no faster, and for 10 s no host's heartbeat was answered in time. The limit stayed at 128.
What is left is the number of calls that each host's turn makes to the registry.

The forecast looked at every host of a site for each turn. It now keeps the hosts that are due and the spares from turn to turn, and a site of 30,000 hosts takes 0.8 s. A site that must double up or split still plans afresh for those turns.
