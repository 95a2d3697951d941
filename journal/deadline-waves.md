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

Within a wave the guests go in the order of their group (`make_orderly_planner`), the smallest first. The usual order
changes with the guests' writes, so no forecast could name the VMs that will be in time.

## The forecast

It adds up what is left before each VM's commit, at 85% of the link's measured rate, with 0.4 s for each wave and 0.3 s
for the commit. Each VM is taken to go on growing at its present rate until its turn. It errs towards late on purpose,
but does not know whether the processors will become the limit.

## Other choices

- A deadline cancels the host's earlier migrations. The shelf let one go on that would end in time, which needs a
  forecast of another order's planner. To cancel loses at most what that one had sent.
- The command does not ask the neighbours for their figures, since a frozen one costs 1.5 s. Admission corrects the
  published ones.
- A label `priority` that is no whole number counts as 0. To refuse the drain would lose every VM for a typing error.

## Figures

Lumenfield on real processes, with four VMs of a higher priority, and the source killed at the deadline. Each is one run,
on a machine with over three times more work than processors. The floor is the dry run's footprint over `--bandwidth`.

| scale and link | deadline, over the floor | first forecast after | ever called in time | saved, of 40 | called and lost |
| --- | --- | --- | --- | --- | --- |
| 1/64, 1 Gbit/s | 1.2 | 0.9 s | 39 | 40 | 0 |
| 1/64, 1 Gbit/s | 0.5 | 1.0 s | 10 | 11, with the four | 0 |
| 1/256, 100 Mbit/s | 1.2 | 0.8 s | 38 | 39, with the four | 0 |
| 1/256, 100 Mbit/s | 0.5 | 0.8 s | 15 | 15, with the four | 0 |

On the slower link the VMs grow by a quarter while they wait, and nothing slows them. The first forecast ignored that, and
in the third case called 39 in time, of which one was lost. It also fell to 25 for a moment as a wave's link started, so a
wave's first second now counts only if it is faster than the last wave.

The shelf saved 16 in a run like the second, with other priorities. Here the first four VMs took three waves and half of
the time. The share of useful bytes was not measured, nor were 100 runs, nor 1,000 forks.
