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

The parts go one after another, so that `--bandwidth` holds for the host.

## Saving only what has nowhere to go

At first `--to-disk` saved a whole host as soon as one VM did not fit. Now the order moves what fits, by priority and in
whole families, and leaves a neighbour a tenth of its cap unless its VMs cannot grow by much. Such a host keeps some VMs,
so it yields no spare. These two ways on were reasoned about, and only the second was built.

| option | |
| --- | --- |
| Go on to the next host, and part the groups at the end | Each host then has VMs of several groups and none is empty, so no refill can begin. |
| Give the host its other VMs back as soon as it has returned | Chosen. Every group is whole when its host's turn comes, and it takes one more rule in the schedule. |

## A drain that aborts half done

With `--commit each` such a roll ended `incomplete`. We had blamed the retry's other destination. In fact the half-drained
host was the emptiest, so it took another host's VMs, and that doubling knew only the half of the group that was left.
Now the rest of a group stands for all of it on either side of a doubling.

## Hosts that are not serviced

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

That was before a host saved only a part. Since then `tests/cluster/test_twelve_hosts.py` has passed with ten VMs on each
of twelve hosts that were 56% full, while a spare was killed in a drain and the runner in another. Every group ended by
itself, no acknowledged write was lost, and the frames were within 2%. Its two cases with 40 VMs a host have not been run.
A host that dies while it has running VMs loses them, so the test kills none of those.
