# Where a roll puts VMs

## The problem

A user rolled ten hosts of 4 VMs, and got four hosts of 8, 8, 12 and 12. Twelve VMs had moved twice, although the guide said once.
The scheduler of f70948f had two faults. To fill the slots of `--max-parallel` it drained onto hosts that had yet to be serviced, whose VMs then
moved again. And once two groups were on one host, nothing ever parted them.

## What can be had

Every host is empty at some moment. So without a spare, the first host's VMs must go to one that has not been serviced, and move again.
And the last host to be serviced can only be filled with VMs that have moved before. For ten hosts of 4, that is at least 48 moves if the fleet is to end as
it began, and 44 if one host may end with 8 VMs and one with none.

## The options

Only the first and the last were built. The figures for the others are counted by hand, for ten hosts of 4 and no spare.

| option | moves | why not |
| --- | --- | --- |
| Use any host with room to keep every slot busy (f70948f) | 52, with three slots | It piles VMs up, and spends the room that the next drain needs. |
| Make as many spares as there are slots, and undo that at the end | 64, with three slots | It is quick, but 24 VMs move twice, which is more than the complaint was about. |
| Spread the first host's VMs thinly over its neighbours | 48 | VMs that move separately share only their templates afterwards, for good. |
| Make one spare, and bring the same 4 VMs back at the end | 48 | Those 4 move three times. |
| **Make one spare, and at the end move whichever of the two groups has moved less** | 48 | It was chosen. No VM moves more than twice. |

The unit is the *group*, which is the VMs that a host had at the start. A group goes only to an empty, serviced host, and waits for one if the site has anything under way.
Only a site that would otherwise stand still doubles two groups up. The names of one of them are stored in the transaction that begins that drain, so a runner that takes over can still part them.
Counting VMs would have needed no names, but might have parted a VM from its clones.

Full hosts now go largest first, where they went smallest first. A small host that is drained onto a large spare leaves a small spare, on which the large hosts do not fit.

## Before and after

These are single runs on one busy machine, with real agents: ten hosts of 4 small VMs, `--bandwidth 16mbit`, and a hook of half a second.

| spares | `--max-parallel` | VMs moved twice, before | after | VMs on the hosts at the end, before | after | seconds, before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 1 | 4 | 8 | 8, and eight of 4 | ten of 4 | 15.8 | 16.7 |
| 0 | 3 | 12 | 8 | 8, 8, 8, and four of 4 | ten of 4 | 7.2 | 16.7 |
| 1 | 1 | 0 | 0 | ten of 4 | ten of 4 | 16.0 | 16.6 |
| 1 | 3 | 8 | 0 | 8, 8, and six of 4 | ten of 4 | 8.3 | 17.4 |
| 3 | 3 | 0 | 0 | ten of 4 | ten of 4 | 8.1 | 8.1 |

The old scheduler moved 12 VMs twice here too, though it piled them up less than it had for the user. There are two prices. With fewer spares than slots, a roll now takes
twice as long, since a site runs only as many drains as it has spares. The plan says how many it would need. And with no spare and one slot, four more VMs move twice, so that
no host ends with 8.

The plan for 1,000 hosts takes 0.05 s to work out if one host in eight is a spare, and 0.65 s for one site with none.

## Rules

Labels are not in a VM's record. Agents rewrite that record at every move, and compare it byte for byte, so a label that was set during a migration would have been lost or have failed it.
They have keys of their own, which no host can write.

The command line keeps the rules, as it does placement. Checking and then starting would let two drains each find a host free of the other's VM. Checking again afterwards and cancelling
can come too late for a small drain. So a command that moves such VMs holds a leased key for the destination, from its check until its migration is in etcd, where the next check sees it.

A chain needs no rule to keep VMs apart, since its destinations are empty. Only doubling up has to ask.
In e24766c every turn asked, of a map of the VMs that could be two seconds old. A host that had just been emptied was then barred by a VM that had left it,
and the roll doubled up for no reason. A trial by hand found that; the tests had missed it.

## Smaller choices

- **A hook writes to a file in memory, which the runner follows.** A pipe is simpler, but a hook that printed after its runner had died would be killed halfway through an upgrade.
- **A window limits when a host begins.** Aborting drains as it closes would waste them, and a forecast of each drain's length errs so far on the high side that a short window might never be used.
- **New flags are applied to a roll that is taken over.** Refusing them is less code, but then the only way to raise `--max-parallel` is to cancel, and to service every host again.
- **Two open rolls may not share a site,** even with no host in common, because each would count on the same spares.
