# Journal

One file for each decision: the problem, what was tried, what it measured, and what went wrong.
Figures here are single runs, taken while deciding, unless they say otherwise. The repeated,
side-by-side figures are in [bench/README.md](../bench/README.md).

| entry | decides |
| --- | --- |
| [technique.md](technique.md) | What we take from the papers and from QEMU, and the baseline |
| [tables-first.md](tables-first.md) | How sharing is found on the source and rebuilt on the destination |
| [admission.md](admission.md) | How much of a forecast of growth counts against a drain |
| [addresses.md](addresses.md) | How a port is kept from coming to mean another guest |
| [gate.md](gate.md) | How an agent stops, slows and finds its guests |
| [commit-point.md](commit-point.md) | Where a migration becomes final, and what the loan costs |
| [audit.md](audit.md) | How every page is checked without stopping anybody, and how damage is kept from the source's copy |
| [relay.md](relay.md) | The order of pages and guests: pre-copy, post-copy, relay, auto |
| [credit.md](credit.md) | How lent guests are slowed when checkpoints fall behind |
| [queues.md](queues.md) | How a link is kept full and its queue empty |
| [fast-links.md](fast-links.md) | One lock, at 25 Gbit/s |
| [huge-pages.md](huge-pages.md) | How the destination touches its memory, and what it does before the first frame |
| [size.md](size.md) | How stalls are kept from growing with the guests |
| [compression.md](compression.md) | Going below the floor on real memory |
| [commit-each.md](commit-each.md) | Committing VMs as they arrive |
| [reports.md](reports.md) | Saying what became of a migration when its source cannot |
| [fleet.md](fleet.md) | Placement, rolls and the expiry of records, with no master; what a thousand hosts showed |
| [templates.md](templates.md) | Keeping templates on disk, and guarding the last copy |
| [etcd-access.md](etcd-access.md) | What a host may write in etcd, and why nothing that is read there is believed |
| [simulation.md](simulation.md), [fuzzing.md](fuzzing.md) | How bugs are hunted |
| [bugs.md](bugs.md) | Each bug that was found |
