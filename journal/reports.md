# Saying what became of a migration when its source cannot

## The problem

An independent check found reports that were not so. With `--commit each`, a silent source and a restarted
destination, `committed_vms` was empty while 15 VMs had moved. With the destination killed just as its commit won,
`caravan drain` printed "Committed" and exited 0. And `vm list` called running VMs `lost` because their agent was down.

The first two had one cause. Four places each made up their own account of a migration from a part of what etcd
knows: the client, a restarted source, a restarted destination, and the sum of the rounds. All four took a commit
for an arrival, and the client knew nothing of rounds.

## What was chosen

`src/registry/records/account.h` derives the account from the outcome, the lists of arrivals and the rounds, read at one
revision. Everything that reports without a live source uses it, and so does a source that has restarted, because that
knows only the guests that it found.

- **A destination that has no guests after its commit won writes an empty list.** Otherwise the migration would be
  `unconfirmed` until the source returned, though the truth is known.
- **It leaves the record open if the list leaves a VM out.** An open record is how `vm list` knows that the source
  may have a copy, and so says `unknown` and not `lost`. The price is that a roll must pass over such records on the
  destination, or a source that never returns would hold it up for ever.
- **A list that the source wrote is no confirmation.** A source that takes guests back lists those of which it has
  no copy, so that the destination may run them. We first meant to count every listed VM as arrived, which would have
  reported VMs as moved to a host that was dead. Such a list is now marked, until the destination has its say.

## Whether a drained host is empty

That a group has arrived does not mean that its host is empty: a second migration that the host admitted before its
cordon may still bring it VMs, and a split drain is several plain migrations. One option was for the agent to refuse
a drain while anything could still arrive. That needs a new state in the inbound side, and covers neither a split
nor a source that has fallen silent. So the command looks at the end instead, first for open migrations to the host
and then for what its agent holds, and reports `source_empty`. A VM that is being created checks the cordon again
before it is recorded, so that none can appear after that look.

## Figures that nobody has

Only the source's agent has a migration's figures, so one that had restarted reported 0 for them. We could have written them to etcd with the leave, but they would be those of that moment,
and the time and the stall would still be wrong. So a status that is made from the record names such figures in `unknown_figures`, and JSON leaves them out.
`pages_verified` of a committed migration is known all the same, since no VM has leave before its audit.

## Copies that have left quarantine

A VM whose copy was revived or discarded could not simply be dropped from `quarantined_vms`. The migration would then be `committed` with nothing amiss, and `migration watch` would exit with 0
for a VM that runs on the source. So it passes to `resolved_vms`, within a second.
