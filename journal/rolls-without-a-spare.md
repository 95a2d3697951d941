# Rolls without a spare

## The problem

Where every host is 56% full, none fits on one neighbour, and a roll serviced 0 hosts of 12. It tried each four times,
although its dry run knew, and halted.

## Options

The moves are counted for a site of n like hosts, and were not timed.

| option | moves, in hosts' worth of VMs | |
| --- | --- | --- |
| Split each host, and bring its VMs back after its reboot | 2n | Every family that must be parted is parted on every host. |
| Split one host, and use it as the spare of the usual chain | n + 1, and up to 2 for the refills | Chosen. |

The chain carries each part along with the group that it has joined, and the refills that undo a doubling already join
VMs to others of their group. So the split needed one rule more: the doublings of one host's drains all bring parts of
one group (`add_doubling`).

The roll starts the parts one after another. They share the source's link anyway, and the roll's record can go on
naming the one migration that may be under way.

A host that fits nowhere although every neighbour is ready is `skipped`, and not `failed`. No retry would help it, and a
site of one or two must not halt the rest of the fleet. While a neighbour is down, cordoned or receiving, it is retried
as before.

`--check` is part of what makes two rolls the same, like `--exec`, and the runner never takes it from etcd. Otherwise one
operator could run commands on another's machine.

## Figures

Twelve hosts in sites of 1, 2, 3 and 6 each had lumenfield's 40 VMs at 1/1024, idle, and were 59% full. One
`fleet roll --to-disk --expect-restart` serviced all twelve in 40 s, in one run on a busy machine. A reboot was a kill of
all of a host's processes. Every group ended on a host of its own, and the fleet had 233,664 frames in use before and
after. Three hosts' VMs were saved, 200 VMs moved once, 107 twice and 53 three times.
