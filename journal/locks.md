# Locks that the compiler checks, and page work without the host's lock

## The problem

One lock guarded all of a host, and only comments said so. Work on pages held it too, and dropped it
around each copy or hash: claim with the lock, copy without it, then take it again and check
everything anew. Long walks yielded it every 8,192 entries. So heartbeats, faults and checkpoints
queued behind every guest's pages, and nothing stopped a change from touching guarded data in a gap.

## The locks

They are taken in this order, which `src/hypervisor/host_lock.h` also gives.

| lock | what it guards |
| --- | --- |
| `host_lock` | The VMs, the state machines, and what a migration sends next. |
| One for each guest, in the `Receiver` and in the `Audit` | The stamps of its pages, whether it is sealed or finished, and what has been hashed. |
| `Receiver::presence_` | It keeps a page from arriving between being found absent and being replaced. Only a hostile source can cause that. |
| `frames_lock` | The frame store, and every change to what a page maps. It is a leaf, and a migration mostly holds it for 512 entries at a time. |

The survey of a guest, copying out a message, installing a map, landing a message and a sweep of the
audit each release the host's lock once, with `Environment::concurrently`, and do all of their work
under the others. `Receiver::finish` is what makes that safe at the end: once it has returned, nothing
more is done to the guest. A page table that is being freed now maps the zero frame, so a late reader
finds zeros and not a freed frame.

## The options

These were compared on paper, and only the chosen ones were built.

- **Atomic counts, with no lock in the frame store.** A share is pinned by its identity, and is taken
  over by its last user, so the count, the pins and the generation must change together. They do not
  fit one word without limits that a large host could reach. A lock that is taken for a batch costs
  less than an atomic instruction for each page.
- **A lock for each page table.** Every change to a table also changes a count, and so needs the frame
  store's lock anyway. Entries are atomic, so reading them needs none.
- **Annotating every method of the hypervisor and the migration.** Instead they are guarded as a whole,
  where the agent keeps them. The cost is that the compiler does not see a mistake inside a `Source` or
  a `Destination` that touches their own members in a gap. The data that is meant to be touched there
  is annotated field by field.

Clang tells locks apart by how they are spelled, and a host's two locks are reached by many paths. Each
therefore has one global name, which is no object at run time.

## How it is checked

`./dev lint` runs Clang's thread-safety analysis on everything under `src` but its tests. With the
lock taken out of `Receiver::seal`, it fails with "writing variable 'sealed' requires holding mutex".
The analysis does not check the order of the locks, nor constructors and destructors. ThreadSanitizer
checks both, on the paths that its tests run.

The simulator runs the same code. It may switch threads as `concurrently` begins and ends, and around
each copy or hash, which `Environment::preemptible` marks. Those last are the places where the tests of
traps held a thread before, and they hold it there still.

## What it measured

No difference in speed could be shown, either way. The machine had 32 cores and a load of about 100,
and the programs ran in turn. These are the seconds of every run that was made with both.

| case | before the boundary and these locks | with them |
| --- | --- | --- |
| uniform at 1/16, unshaped, no TLS | 4.64, 4.70, 6.01, 12.73 | 5.45, 4.70, 5.70, 4.19 |
| lumenfield at 1/32, 1 Gbit/s | 21.06, 20.98 | 21.04, 21.76 |

The first case took about 1.2 s at e3a8a32 on a quiet machine, so these runs measured the scheduler. They must be
repeated there. For the same reason nothing was done about the 7% that read sets seemed to cost on a
fast link.

## What still holds the host's lock

- Choosing the pages of a message, harvesting dirty logs, and forgetting stale pages.
- Taking checkpoints, and staging and applying them. They still release it only for the copy.
- Linking templates, placing shares and indexing templates, which yield it between slices.
- Serving faults, and freeing the frames of a guest that is gone.

`frames_lock` is still one lock for the whole host. Installing maps and landing pages take turns at it.
