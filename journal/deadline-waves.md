# A deadline, as legs of a drain

## The problem

[deadline.md](deadline.md) has the need, and the design that the shelf (fdb27b37) built for it: 3,000 lines, with a
planner, a survey and a command of its own. Once the agent [owns the drain](drain-orders.md), most of that is a plan.

## Options

| option | why it lost or won |
| --- | --- |
| One migration for each neighbour, with each shared frame sent in the turn of its first VM | The shelf's. It keeps all sharing and never idles the link. But it needs a bitmap of each VM's shares, and a destination that dies in a commit holds all later VMs in its migration. |
| One leg for each priority and set of templates, one at a time, each with `--commit each` | Chosen. A leg sends only its own VMs' shares, and later VMs are in no migration, so they can go elsewhere at once. |

It costs two things. The link idles between two waves. And clones of different priorities share only their templates
afterwards, because P12 comes before P7 here: to keep such a family whole would make others wait for its lesser members.

Within a wave the guests go in the order of their group (`make_orderly_planner`), the cheapest first. A VM counts
for more by what it would split until the deadline, so the busy ones do not grow while they wait. The usual order changes with the guests' writes, so no forecast could name the VMs that will be in time.

## The forecast

It adds up what is left before each VM's commit, at 85% of the link's measured rate, with 0.4 s for each wave and 0.3 s
for the commit. Each VM is taken to go on growing at its present rate until its turn. It errs towards late on purpose.

Among small VMs the processors set the pace. With only 2 ms for each VM, a run of 1,000 real processes on a machine with
three times more work than processors called 477 in time and saved 175. So a VM now takes at least its wave's time so
far over the VMs that it has moved, with 20 ms as the first guess, and each process takes 5 ms before the first commit.
A slower machine defeated that guess too, and [deadline-crowds.md](deadline-crowds.md) has what replaced it.

## Other choices

- A deadline cancels the host's earlier migrations. The shelf let one go on that would end in time, which needs a
  forecast of another order's planner. To cancel loses at most what that one had sent.
- The command does not ask the neighbours for their figures, since a frozen one costs 1.5 s. Admission corrects the
  published ones.
- A label `priority` that is no whole number counts as 0. To refuse the drain would lose every VM for a typing error.
- A harmed VM used to stop the order, and a destination that died between its list and its word held the rest of its wave.
  Under a deadline the order now cancels a commit that is unconfirmed for 3 s, and goes on with the VMs that are sound.
- A change of labels under rules refused all later waves. Now it refuses only those with a VM that a rule keeps apart.
- A wave whose commit takes over a second lets the next go to another neighbour. If there is none, the slow one is pardoned, but that
  happened once only, so on a starved machine the second slow commit stranded the last wave. A slow commit that ends well now earns another pardon.
- A command that ended with an unconfirmed wave repeated the agent's last forecast. It now calls only those in time that have arrived.

## Figures in simulated time

`tests/outcomes/deadline_test.cc` cuts the source's power at the deadline. It charges nothing for computing. *Useful* is
the share of the bytes sent that were for VMs that lived, and *of the link* is those VMs' footprint over what the link
could have carried. Every VM of a raised priority was saved in each case, and none that was called in time was lost.

| host | floor | saved at 1.2 floors | at half the floor: saved, called, useful, of the link |
| --- | --- | --- | --- |
| lumenfield at 1/512, 100 Mbit/s, a tenth of its writes | 12.7 s | 40 of 40 | 18, 17, 95%, 101% |
| the same, 30 ms away | 12.7 s | 40 of 40 | 16, 16, 98%, 93% |
| lumenfield at 1/256, 100 Mbit/s, all its writes | 25.9 s | 40 of 40 | 16, 16, 96%, 93% |
| lineage at 1/512, 50 Mbit/s, a twentieth of its writes | 27.6 s | 54 of 54 | 28, 28, 93%, 92% |
| sandboxes at 1/1024, 40 Mbit/s, 1/250 of its writes | 12.0 s | 1,000 of 1,000 | 694, 694, 90%, 97% |

The footprint of a part is estimated from the survey, so the last figure can pass 100%. At first *useful* also went by
that footprint, and lineage gave 88.6%. But a family that priorities have parted sends its frames once for each part, and
those bytes are for VMs that lived. So a wave that has committed whole now counts whole.

In 100 runs on steady links, 3,237 VMs were called in time. None of them was lost, and 3,243 were saved. The first forecast came within 0.5 s.

In 100 seeds of `Notices.StrandNoVm`, two hosts of ten get notice within 20 ms, the others are 56% full, and the latest
destination loses its agent, unless it is one of the two. No VM stayed on its source, and none went to a host under notice.

## Figures on real processes

Lumenfield on real processes, with four VMs of a higher priority, and the source killed at the deadline. Each is one run,
on a machine with over three times more work than processors. The floor is the dry run's footprint over `--bandwidth`.

| scale and link | deadline, over the floor | first forecast after | ever called in time | saved, of 40 | called and lost |
| --- | --- | --- | --- | --- | --- |
| 1/64, 1 Gbit/s | 1.2 | 0.9 s | 39 | 40 | 0 |
| 1/64, 1 Gbit/s | 0.5 | 1.0 s | 10 | 11, with the four | 0 |
| 1/256, 100 Mbit/s | 1.2 | 0.8 s | 38 | 39, with the four | 0 |
| 1/256, 100 Mbit/s | 0.5 | 0.8 s | 15 | 15, with the four | 0 |
| the same two, with the busy VMs first | 1.2 | 0.9 s | 40 | 40 | 0 |
| | 0.5 | 1.0 s | 14 | 15, with the four | not checked by name |

On the slower link the VMs grow by a quarter while they wait, and nothing slows them. The first forecast ignored that, and
in the third case called 39 in time, of which one was lost. It also fell to 25 for a moment as a wave's link started, so a
wave's first second now counts only if it is faster than the last wave.

The shelf saved 16 in a run like the second, with other priorities. Here the first four VMs took three waves and half of
the time.

With 1,000 forks (sandboxes at 1/256 and 100 Mbit/s, with a hundredth of its writes) on that machine, 1.2 floors saved
983. [deadline-crowds.md](deadline-crowds.md) has what was changed for that, and how each goal stands.
