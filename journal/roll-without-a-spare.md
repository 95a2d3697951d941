# A roll splits a host when no neighbour can take it whole

**The problem.** Three hosts at 60% were all left unserviced, though `drain --split` could empty any of them. The scheduler knew only each host's totals, so it could only move whole hosts.

**Who decides the split.**

| option | verdict |
| --- | --- |
| The host's task calls `drain --split` | Not built. It needs no new state, but the scheduler cannot tell which host can be split, so an emptiest host with one large VM would fail and halt the roll. Its parts would also move at once, past `--max-parallel` and `--bandwidth`. |
| Survey every crowded host at the start | This is what the runner did to learn of unmapped templates. In a fleet without spares it is one connection to every host before the first drain. |
| **The scheduler names the hosts whose surveys it lacks** | Chosen. Asking takes one of the roll's slots, so a step surveys only sites that are about to begin. It replaced `Footprints`. |

The split is stored with the host's step. A new runner looks up where each part's VMs are, and moves those that are left.

**Putting groups together again.** A split host's VMs are its *lodgers*, as a doubled-up host's were. They travel on with their hosts' groups, and refill the last spare.
In a site of three that is three moves for one group and one for the others: five in all, as with doubling up. If several groups were split, the last leaves first, and a host that has only lodgers counts as a home.
A roll parts a family only if it must, since two migrations do not share its frames again.

**The dry run** played the whole fleet at each event, which took 29 processor seconds at 10,000 hosts. It now plays each site as a roll of its own, and shares out the slots itself.
A first play by the totals shows which sites need surveys. With sites of four, half of them without a spare, both plays together took 0.07, 0.24 and 1.27 processor seconds for 1,000, 3,000 and 10,000 hosts.
Those are single runs on a busy machine, of the pure function, with twelve VMs a host and no reading or surveying. The old figure is of the whole command, on another fleet.

**Real guests.** A dry-run migration to each neighbour would have told whether it can run a QEMU guest, but it loads the link, and a refusal for want of room hides the answer. So there are two calls: one lists the guests, and one puts admission's own check to them.
They are not part of `Survey`, since a viewer may call that, and a guest's description has its `--init` command.

**Still open.** One very large site is still played in quadratic time. A runner's step is linear in its fleet.
