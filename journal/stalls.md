# Timing a stall where the client waits

## The problem

Of 2,991 draws from [the whole range](range.md), `stall_ms` was too high in 71 and too low in 46. With real processes it once said 20.7 s where no client had waited over 2.5 s,
and once 1.4 s where one had waited 2.8 s. At 411e67d, 13 of the draws 5000 to 5399 showed it.

The source inferred a guest's stops from its own events, from the heartbeats' silence, and from three separate figures that the destination sent. Reading that code showed these faults.
We replaced it as a whole, and did not trace each draw to one of them.

- The time of a handover was put on the destination's clock by the last heartbeat, or by none. A queue on the way back made that early, by up to the 3 s at which it was capped.
- A heartbeat that was late counted as a stop, although the guest ran and its clients were answered.
- A wait of the guest's own workload for a page counted as a client's, and a client's wait for two pages in a row did not count in full.
- Once a migration was ending, the source no longer listened to what the destination said of its guests.

## What it does now

Each host times the waits that it sees, and nothing is inferred from silence.

- On the source, a client waits from the pause until it is sent to the destination, and from when it comes back until the guest runs (`stalls.h`).
- On the destination, a wait runs from when the guest could first not take a request until the reply leaves (`waits.h`). The destination tells the source of the loan's first wait,
  of its longest, and of one that is still going on, each only when it has changed.
- The source joins the first wait to the handover, and the last one to the homecoming. For that it needs the destination's clock. Each heartbeat was sent after the one that it answers
  had come, and before it came itself, so the estimate is moved only as far as that demands. A queue widens the span, and cannot spoil the estimate.
- Whatever the destination has not accounted for is taken at its worst, and `stall_is_bound` says so if that changes the figure by 50 ms or more. The account replaces the bound if it comes before the end.

With this, none of the draws 5000 to 5699 showed a wrong stall in any mode, under the same judge. That was before clients were kept from going to and fro (1e5f9d8).

We did not have the guest time its own clients. That would be exact, but only a simulated guest can do it.

A wait of the workload for a page is no longer a stall, since a simulated guest answers its clients meanwhile. `fault_ms` has those. A hypervisor that cannot tell the two apart names every fault as a client's.
