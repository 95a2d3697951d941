# The registry's goals, and what stands in their way

[bench/fleet.md](../bench/fleet.md) has the figures beside their goals, from separate machines. The first start meets its goal, no live host is given up in a restart, and all of 1,000 drains commit.
The return from a standstill met its goal in [an earlier run](overload.md#the-question-for-separate-machines), and was not timed again. These were missed.

| goal | what stands in the way | how we know |
| --- | --- | --- |
| Entries in the log for a restart and a drain | A call that writes costs an entry, and only a crowd's calls share one. No call was merged with another, since members of 0.2.0 must be served too. | In a crowd, 13 calls of a restart make 3.6 entries, and 37 of a drain make 14. Alone they make [about 21 and 37](round-trips.md#the-members-ordered-reads-which-stay). |
| Entries for a turn of a roll | A turn holds a drain, which is near that goal by itself. | They were not counted on separate machines. |
| Six round trips in series, and a tiny drain in 2.5 s at 300 ms | Five are the commit's steps, which may not change. The others are the command's reads and the opening. | [13 are left of 22](round-trips.md), counted from the code. They take 3.9 s at 300 ms by arithmetic, and the drain was not timed there. |
| A restart of all in 30 s | The members' processors. | It makes 130,000 calls, three members answer about 3,500 a second, and their machines computed for 60 to 65% of the time. |
| 1,000 drains within 20 s | A drain needs 13 s, which leaves 7 for two bursts of calls. | The wave's 37,000 calls take about 10 s at that rate. Half of the migrations began after 3 s, and the last were on machines that lost 35 to 56% of their time. |
| 800 drains under way in a far roll | A host keeps its place while the runner takes it from step to step. | A turn spent 15 s in its migration, and 28 s between steps. No machine computed for over 60% of the time. The runner's step and the round trips were not timed apart. |
| `vm list` in 3 s | The command fetches records, then rosters, and then prints. | [On a busy machine](round-trips.md#a-long-list-of-vms) those took 4.4, 1.6 and 1.5 s, before the first two were quickened. |
| `host list` in 0.5 s, and `vm list --limit 20` in 0.2 s | The short list has one more round trip, which the long one gains by. `host list` reads and prints every host. | The short list took 0.14 s in the run before that change, on other machines. `host list` was not profiled. |
| A wave and a roll of real agents within 1.3 of their least | The wave's commands take 0.6 s before a migration and as long after it. A turn of the roll waits between its steps. | A turn spent 9.4 s in its migration and 5.9 s between steps, while no machine computed for over 41% of the time. |

Two faults remain at this size, and are in [open.md](open.md#an-agent-or-a-host-is-burdened): a lone member that is short of processors gives up the fleet, and a dead host in a crowd is believed for too long.

## The page

It has not been seen with a fleet of 10,000, only with [a generated overview](timeline.md#the-page-at-10000-hosts) of that size.
Headless Chromium showed it for 321 hollow hosts with 11,718 VMs, during their first start and a roll. The overview had 371 kB. The fleet's view took 0.23 s of the main thread, and the other three views 0.11 to 0.16 s. The browser logged no error.

That machine had a load of 450 to 900, and lost over 40% of its time to other tenants. There neither 500 hosts nor 2,000 all became well, and with 2,000 the page's server answered 503.
