# The hypervisor boundary

## The problem

ARCHITECTURE.md said that a real hypervisor would plug in at `Vm`. It would not have. `Vm` handed out
the simulated guest's control block, dirty log and page table, and the code that moves pages read and
wrote them in the arena, by frame number. A study of stock QEMU showed what a real guest is like
instead. Its private pages are best kept in its own process, a pause takes milliseconds, its device
state is some 60 KB, and a guest with a writable disk cannot be rolled back at all.

## What was chosen

`src/hypervisor/backend.h` gathers the interfaces, and they are all that a migration or a command
knows of a guest. `Vm` keeps only what is the host's own: who has stopped the guest, and what it is
busy with.

| interface | what it is for |
| --- | --- |
| `Execution` | Pausing, state as a blob, the lease, the expiry, the throttle and the ping. |
| `GuestMemory` | Which frame a page shares, the dirty log, reading and installing pages, and faults. |
| `Output` | Holding, releasing and discarding replies, and redirecting clients. |
| `Lending` | Taking checkpoints and applying them atomically. A guest may lack it. |
| `FrameAccount` | What the guest holds of the frame store. Only the host's bookkeeping uses it. |

The alternatives were compared on paper, and only the chosen ones were built.

- **How bytes cross.** A pointer to each page would have been simplest, and is wrong for a page in
  another process. A call that copies into the caller's buffer would add a copy to every hash. So
  `read` returns a batch that shows each page in turn: the simulated guest shows its frames in place,
  and another kind can fill a buffer with one system call.
- **Installing is three steps**: claim, fill and publish. Copies of one page race on several streams,
  and the bytes must be copied with no lock. A page that is claimed again meanwhile is left absent by
  the earlier batch.
- **Applying a checkpoint belongs to `Lending`**, and not to `GuestMemory`. It replaces state as well
  as pages, and a guest that cannot be lent would have had to implement it for nothing.
- **A group is lent whole or not at all.** If one guest cannot be lent, the group moves as it does
  from a source that has no frames to spare. Lending the others would need a plan that keeps that one
  guest at home until the end, which the planner cannot yet make.
- **The read set is optional.** A checkpoint without one is applied unchecked, so for such a guest
  only the audit finds damage, and a client may have seen it by then.
- **Waiting guests are found by their pages.** Faults used to be matched with arrivals by frame
  number, which a private page may not have. Now the few pages that are waited for are looked at after
  each landing. Requests for one shared frame are still merged.
- **The source remembers hashes by page**, for checking read sets. It used to do so by frame.

What a loan costs is measured by the destination, as the mean time from asking a guest to pause for a
checkpoint until it may run again. It is sent in each heartbeat. No decision uses it yet.

`Output::discard`, `GuestMemory::forget` and `Lending::begin` are what it takes to roll a lent copy
back and lend it again without a new process.

## How we know that it is real

`tests/boundary` has a second kind of guest. Its private pages are on the heap, it goes on writing for
12 ms after it is told to pause, and its state is 3 MiB. One variant cannot be lent, and the other can
but has no read set. The real `Source` and `Destination` move both, in a program that is not linked
with the simulated guest. A script beside it fails if any file outside the simulated guest's folder,
the benchmark, the simulator and the fuzzers reaches the control block, the region, the dirty log or
the page table, even through another header.

## What it does not settle

- The frame store has no way to count a private page that is not one of its frames. The test's guest
  holds a reservation for such pages, which keeps the cap but shows them as reserved and not as used.
- The agent's `run_agent` still names the simulated backend, and a host has only one backend.
- A guest's state travels in one message, which may have at most 64 MiB.
