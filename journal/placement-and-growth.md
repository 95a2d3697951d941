# Placement goes by the room that is left after growth

**The problem.** Three hosts of 170 MiB, of which two had ten VMs of 16 MiB and one was empty. A plain drain chose the occupied neighbour, since that had the template and
so needed the least sent. The group fitted, the VMs went on splitting pages, and within seconds all twenty waited for memory. A split filled its first host to the brim in the same way,
and a roll doubled up on whichever host had the fewest VMs.

**What to count.**

| option | verdict |
| --- | --- |
| The measured rate of splits, as admission does | It says what happens during the copy. It is 0 for a VM that is new or idle, and no rate says when growth ends. |
| A fixed share of the cap | It ignores that VMs which share nothing cannot grow, and that a herd can grow manyfold. |
| Refuse unless every page could be split | Sharing is the point of the product, and most hosts would refuse everything. |
| **The share of all possible growth that there is room for** | Chosen. It needs one new figure of a host, `vm_pages`, and no survey of the residents. |

Hosts are ranked by that share before the bytes to send. Above a third, which is what admission expects a VM ever to split, it counts in twelfths, so that a template
which is already there still decides between hosts that are about as safe. The first idea was a plain threshold at a third. It was dropped because a VM that splits more than
that would then be put on a host that just passes, beside an empty one. The cost is that a template is sometimes sent where it need not have been.
The steps were thirds at first, by which a host with the template and room for 35% beat one with room for 64%.

A split tries to leave a third on every host, and lowers that in eight steps until it finds a division, so that a shortage is spread and does not fall on the first host.
That alone filled the first host to exactly a third and left the second nearly empty, so it then evens out the hosts that it has taken. It takes no further
host for more than a third, since each costs a copy of the templates. So 16 VMs with room for 34% stayed together under `--split`, split 60% of their pages, and waited beside two empty hosts.

So a split now tries every share of the growth in 24 steps, up to all of it. Of the divisions with nine tenths of the best one's room it takes the one that needs fewest frames, and if some leave room for all growth, only those count.
The cost is a copy of the template on more hosts, for VMs that may never grow. The third now only decides the warning. A drain without `--split` still moves its group whole, and `fleet rebalance` is what relieves that later.

**Rolls.** A drain to a tight spare waits for a better one. In a fleet whose hosts are all tight, that would allow one drain at a time. So it waits only if its VMs
would have less than three quarters of the cover that they have now.

**Limits.** It is a forecast, and advice only: admission has not changed. The thresholds are judgements, and were not tuned on any workload.
