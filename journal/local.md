# A drain without the centre

Two healthy hosts on one switch could not drain while no member answered. A migration asks the registry for its
peer's address, its record, the cordon, the rules, ports and the commit, and an agent that restarts took no migration
until it had registered.

## The arbiter

| option | why not, or why |
| --- | --- |
| An etcd or a witness at each site | It needs a third machine, and those are the ones that are drained. |
| A new state machine on the destination, which answers the protocol's requests | It would repeat the registry's rules for retractions, lists, withdrawals, words and accounts, and would have to be kept equal to them. |
| **The registry's own code on the destination, over a store in memory** | Chosen. `registry/arbiter.cc` has under 80 lines, and the protocol did not change. |

A migration's id begins with `local-`. That id is already noted beside each guest and in each disk's file, so the
arbiter is fixed from the start and no layout changed. `Host::arbiter_of` is the one place that chooses.

The arbiter rewrites one file before any answer shows a change, which is two `fsync`s. The commit and the list each wait
for that. The source opens a connection for each question, which needs no state and no reconnecting.

An arbiter that has lost its file says that it has forgotten the migration, and the protocol already quarantines on
that. An old file is worse: it shows no outcome, so a source could win an `abort` after the destination has run the VMs.
A mark in the file proves nothing, since the copy has it too. So the file is sealed with its own inode and time of
birth, which a copy does not have. A whole disk that is rolled back below the file system is not detected. That needs a
reboot, which has ended the destination's guests, so a source that had missed the word resumes them from the handover.

## The deed

The registry already moves a record to a later copy once the recorded owner says that it lacks the VM. But the source is
usually switched off. So it signs a deed with each leave, and a deed stands in for the word of an owner that is not alive.

- A deed at the opening would have spared the signature at each leave. It would also have let a destination claim VMs that it was only offered.
- A separate call to report the move was the first plan. It races with the inventory, which would call the VMs lost or
  bring a deleted one back. In the inventory, a deed is judged under the same conditions as all else.
- A destination hands its deeds on, so the last host of a chain can prove all of it.
- A source that is heard first passes the record on by its own deed. Otherwise it would report the VMs as lost.
- A tombstone follows the deeds. If the source itself was deleted, the copy is only stopped: the operator took its VMs for dead.
- A source that comes back and runs the VM refutes its deed, unless its copy is saved or stopped, and so may be from an old disk.

## What a host keeps

Asking for the site at intervals would be 2,000 calls a second from 10,000 hosts. A member already sees every change to
etcd, so it counts those of each site and of the rules, and puts that edition into the answer to each heartbeat. A host
asks only when it changes. It keeps only the rules that bind its own VMs, and the destination compares the two lists.
So nobody needs to know where the others' VMs are.

Ports are not reserved ahead. A host remembers which blocks were taken, and a local move takes others.

## The exploration

With `Scope::local` the arbiter stands still and dies with the destination's agent, and may lose its file whenever that
is down, which does not count as a further fault. It passes two faults for one guest, a mortal one, one with a disk and
two guests together, and one fault for two rounds. Two of the judge's rules assumed an arbiter that never forgets, and
now allow what the protocol does then: the source says `unconfirmed`, and quarantines even a guest that had run ahead.
A new rule says that no guest without leave ever waits for the arbiter.

## Not built

A drain that is cancelled for a local one frees its frames, so they are sent again. They belong to half-built guests on
the destination, and only a prepared copy has frames that another migration can claim.
