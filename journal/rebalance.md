# Evening out a site

**The problem.** After a rack was emptied, nothing brought VMs back, and nothing relieved a host whose VMs waited for memory. The best plan is a bin-packing problem in which a VM's size depends on its neighbours.

**The search.** Each step takes the move that reduces the hosts' distance from the band most for each byte. It tries whole families, then swaps, and then parts of families.
It was held against every assignment of nine VMs to three hosts, for 200 seeded sites that all have a balance (`balance_test.cc`).

| search | sites left out of balance | bytes over the least |
| --- | --- | --- |
| One greedy pass, which takes back needless steps | 1 | 24% |
| The best of up to 48 passes, with seeded noise on each step's worth | 0 | 1.6% |
| **The best of up to 96, of which half aim at four points and are preferred** | 0 | 7.5% |

I had guessed that one pass would be within 10%. An exact search was not built, since a site has up to 500 VMs.

**Why a second run moves nothing.** The plan ends only when no single step helps, and noise cannot make a step help. A step must also bring a host into balance, or close a quarter as much of the gap as it moves,
or else VMs of nearly one size would change places as they grow. A survey does not say which frames two VMs have in common, so the command surveys again after its moves, and finishes what the estimate missed.
That was not enough on running VMs. The cheapest plan ends at the very edge of the band, and on the Lumenfield herd a run half a second later moved one more VM. So a plan begins at five points, and aims at four.
I also tied the noise to the VMs' names, in the hope that a dry run and the run after it would choose alike. On that herd, which grew by half a point in between, they still chose other VMs, for the same bytes.

**Families.** Ten clones that share nearly everything can be "balanced" with an empty host by copying them there, which doubles their memory and frees almost none. So a family is parted only if that frees what it copies, or VMs wait.

**A busy host was left out.** On a starved machine the full host missed the 1.5 s that a question gets, so the command found the others even, moved nothing and exited with 0. It now waits for an agent that is only busy, as a drain does.

**Cost.** At first each candidate was judged over all the site's hosts, and a site of 100 hosts and 3,750 VMs took 7.5 processor seconds. A step now looks at the twelve fullest and the twelve emptiest, which made that 0.6 s for one pass, and 3 s for 400 hosts.

**Several hosts in one drain.** Cordoning them all first would have been simplest, but a refusal must leave a cordon as it was. So each drain leaves the others out of its candidates. They are admitted in turn, so that each sees
the room that the others have reserved. A dry run reserves nothing, so the command keeps those bookings itself.
