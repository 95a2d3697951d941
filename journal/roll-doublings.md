# What a roll stores of where VMs belong

## The problem

Nine [faults](bug-roll-trusts-its-notes.md) came of notes that said where VMs were, and went stale. A roll needs to know
which VMs it has put together, whatever a second operator does meanwhile, and no write may grow with the fleet.

## The options

Only the last was built. The others failed on paper, so their figures are counted and not measured.

| option | why not |
| --- | --- |
| Store every VM's home when the roll starts | The roll would undo an operator's own moves, or end as incomplete because of them. VMs that are made during a long roll would have no home. Each report would read every VM of the fleet, and etcd would keep them for a hundred rolls. |
| Give a VM a home when it is first about to be mixed | This was our first design. A VM without a home, on a host whose other VMs have one, is either new and belongs with them, or the host's own and has been joined by strays. To guess the one reports VMs that never moved, and to guess the other hides a real mix. |
| Keep uids in the host's record, as the names were | A step changes up to 256 such records. With groups of 1,000 VMs that is many times what etcd takes in a request. |
| **Store both groups of each drain onto an occupied host, in a key of its own** | It was chosen. |

A *doubling* is written by the host's task, just before the drain is offered. So it has the destination that placement
has really chosen, and VMs that another operator has put on a supposed spare. It need not be in the step's transaction,
since it is true even if no drain follows. Two groups of 1,000 VMs with the longest names take under 200 kB.

## Smaller choices

- **A host with three groups is parted by its newest doubling first.** The side that is itself mixed stays, so that no VM needs two refills.
- **The group whose home was drained last leaves,** if rules and memory allow either. It has moved least, so the counts in [rolls.md](rolls.md) still hold.
- **A refill that seems not to fit is tried all the same.** Estimates err on the high side, and the refusal gives the operator the figures. The roll moves no third group to make room.
- **A refill never joins VMs.** If its host has been given others meanwhile, it fails, and `fleet resume` plans again.
- **The two halves of a drain that failed with `--commit each` are one group.** The first version took them for two, and parted them again. The source's recent migrations tell which VMs set out together, with no further note.
- **When a roll ends, it erases the doublings that have left no mix.** We first kept them all. An independent check then drained one host onto the other after a roll, and `fleet status` blamed that roll.
- **A cordoned host goes last only if its VMs fit on the smallest host before it.** Otherwise it could end with no spare that is large enough, and to leave it unserviced is worse than to move other VMs twice.
