# One host's wall clock erased events, and gave an address away

An independent check of 411e67d reported it.

## Events

**How it showed.** An agent whose clock was 40 days ahead erased every event of the fleet (`restarts:one_wrong_clock_erases_the_fleets_events`).

**The cause.** Any agent swept out the events that were 30 days old by its own clock.

**The fix.** An event must also be that old by the last event that another host's agent has recorded of itself. The sweep goes in the order of the keys, and ends at the first event that is not old, so a
clock that is behind does not lose its own events either.

**Tests.** `Events.NoneExpiresByTheSweepersClockAlone`, `Events.ASweeperWhoseClockIsAheadGoesByAnotherHosts` and `Events.OtherHostsWrongClocksNeitherHastenNorStopTheSweep`.

**The cost.** Events stay longer than 30 days while no other agent starts or ends a migration, and for good in a fleet of one host.

Two hosts with the same wrong clock could still erase them in 0.1.0. The sweep now runs on a member and takes no date later than that member's, so a member's clock would have to be wrong too.
`Events.HostsWhoseClocksAreAheadAlikeEraseNothing` guards that.

**Later.** An independent check showed that with two hosts whose clocks were 40 days ahead (`two-wrong-clocks-erase-the-fleets-events`, K71). Since the registry, a member runs the sweep for the host that asks, by its own clock
(`expire_events` in `src/registry/calls/host_calls.cc`). So no number of hosts can erase an event early, unless that member's clock is as wrong. The test is `Events.HostsWhoseClocksAreAheadAlikeEraseNothing`.

## Addresses

**How it showed.** A host rebooted with its clock 15 minutes behind. When that was put right, a new VM got an address that had closed seconds before (`restarts:clock_step_after_a_reboot_gives_an_address_away`).

**The cause.** The end of the cooldown of an earlier agent's ports was kept in etcd as a time of the wall clock.

**The fix.** It is kept as a time of the monotonic clock, with the id of the machine's boot. After another boot the cooldown starts again.

**Tests.** `PortCooldown.*`.

**The cost.** The record has two new fields, and keeps the old one for older agents. A reboot or the upgrade starts the ten minutes afresh. The ports of a host that never comes back from a reboot
stay taken, even if they were cooling down.

An independent check read both fixes, and looked for one wrong clock, ahead or behind, that would erase a recent event or free a port early. It found none, and ran nothing against them.
It found `Events.OnlyOldOnesExpire` as strict as it was: the test only has the other host's event that the sweep now needs.
