# Where a host's turn in a roll waits

**Problem.** In the far roll of [the fleet's benchmark](../bench/fleet.md), a turn spent two thirds of its time outside its migration, and a roll of 600 real agents took twice its least time. The causes below were read from the code. Only the last section is measured.

## The causes

**The runner ran at its own limit.** A step stored at most 128 endings, and a turn has three: the drain's, the hook's and the return's. That roll did 34 hosts a second, which is one full step every 1.25 s. So endings queued, and since they were taken by name, the last names waited longest.
An earlier trial had raised the limit to 384 and gained nothing ([ten-thousand-hosts.md](ten-thousand-hosts.md#rolls)), but that also began 384 hosts at once, against the older registry.

| counted from the code | before | now |
| --- | --- | --- |
| A step's calls in series | 6 to 8: a look for changes, the cordons, a receipt's lease, the write, and two for each 64 events | 2: the cordons and the write |
| Endings that a step can store | 128, by name | 288, the oldest first |
| Schedules of the whole fleet in a large roll's step | 2 | 1, and the one for stocking spares once a second |
| Connections that a full host's turn makes | 7, of which 3 just before its hook | 3 |
| Of those, between the migration's end and the hook | 4 | none |
| The task's calls to the registry in series, over that time | 18 | 6 |

Each connection was also made under the one lock that every call to an agent takes.

## What was chosen

- **A write that has worked counts as a look at the roll,** for the 250 ms that looks were apart anyway. The next write is conditional, so a change in between costs one try.
- **The runner's write takes no receipt.** It always knew its own write by `advances`. Operators' writes keep theirs.
- **Events are recorded by another thread.** A task hands in its ending only once the events from before its start have been tried, so a hook is still listed after the turns that came before it.
- **A host's connection passes from step to step,** but not across the hook, which may cut the power and leave a connection that only seems open. The destination's comes up during the drain.
- **Each look reads its keys at once,** by the command's reading ahead ([round-trips.md](round-trips.md)). No check was dropped. The four before a hook now hold at one revision.
- **A step's news from tasks is limited too.** Before, a burst of orders' ids could make a step two transactions, of which a runner might not know the first for its own.

| option | why not |
| --- | --- |
| A runner and a head for each site | The limits, the failures and the fence are the whole roll's, so each site's write would still have to hold the one head. Steps that are short give the same, while one write serves all sites. |
| Store an order's id with the write that begins its host | It saves one step of five. But that write also shows, just before the order, that the runner is in charge, and a save cannot be called off afterwards. |
| Check only once that the host is empty | The first check keeps a host that is not empty from being marked `servicing`, and the second covers a write that was held up. |

These three were not built.

## Measured

The runners of 17d6bddd and of this change took turns at one fleet of 80 hollow hosts in 20 sites, with one member, `--max-parallel 20`, drains of about 3.5 s and a hook of 1 s. **The machine was overloaded by other work, so only the counts and the processor time are firm.** The changes were not measured apart.

| three runs each | before | now |
| --- | --- | --- |
| Calls that the member served, the hosts' included | 5,386, 5,491, 5,474 | 4,141, 4,146, 4,209 |
| Entries in etcd's log | 3,833, 3,809, 3,869 | 3,417, 3,466, 3,408 |
| The runner's processor seconds, with its hooks | 9.3, 9.4, 7.2 | 6.7, 6.3, 6.5 |
| The median turn's seconds until its migration began | 0.51, 0.87, 0.53 | 0.48, 0.30, 0.71 |
| From the migration's end until the hook | 0.77, 1.20, 0.85 | 0.43, 0.35, 0.58 |
| From the hook's end until the host was done | 0.38, 0.43, 0.35 | 0.26, 0.20, 0.26 |
| The whole roll | 24.4, 27.7, 23.1 | 22.3, 22.3, 24.5 |

In one more run, 29% of the runner's processor time was still in libcrypto. No far host was tried, since that kernel has no `netem`, and so small a fleet never fills a step.

## Busy hosts

A first try with 400 hosts starved them, and gave no figures. Both runners then sent drains to hosts that had been filled a moment before, which admission refused.
`FleetView` preferred what a task had seen for only 2 s, and a busy host publishes later than that. Now what was seen stands until the registry counts the same VMs, and while it counts others the host's agent is asked.
A longer fixed time was not built, since it would hide for as long that an operator has made room. A unit test has a registry that never catches up. The 400 hosts were not run again, so that this was their only cause is a guess.

A turn also took an agent that needed over 1.5 s for unreachable, which cost the host an attempt. It now waits while the registry hears that agent, [as a drain does](drain-orders.md#a-busy-agent).

## What stands in the way of the goals

Neither the far roll nor the roll of 600 has been measured with this runner, so the figures in [the fleet's benchmark](../bench/fleet.md) stand as misses. In the runs above, a median turn still spent about 1.2 s outside its migration and its hook, where it had spent 1.8 s. These costs are known from the code, and were not measured apart.

- A step still copies, compares and schedules the whole roll.
- The runner follows each migration as a command does, with ten whole statuses a second, and needs only a change of state.
- Each read of a host's VMs also fetches the record of every migration in the fleet that is being committed (`Ownership::read`). A turn makes three, so rolls whose sites keep in step pay by the square.
