# The cap against the machine, and the kernel's page tables

## The problem

An agent took any `--memory`, twice the machine's included. Frames take memory only as they are written, so the mistake
showed weeks later, when the kernel killed VMs. And the guide's allowance for page tables, 1%, was wrong: 40 VMs that split
pages side by side needed 8%. Their frames were handed out in order of time, so every 2 MiB of the arena held frames of every
VM, and each VM's process needed a 4 KiB table for each.

## The cap

A cap needs 2% more for tables and records, and 128 MiB for the agent, within the least of the machine's memory and of
`memory.max`, `memory.high` and `memory.limit_in_bytes` of every cgroup above the agent. The two figures are estimates: the
records take 21 bytes a frame, or 0.5%, and the kernel's tables 0.2% for each process that maps a frame. Swap does not count.
Agents on one machine do not know of each other, so `caravan up` passes `--overcommit`.

To refuse is wrong for an agent that has VMs to adopt, since they wait for it. It lowers the cap, though never below what is
in use. The arena keeps its size, so `FrameStore` has both a `capacity`, which bounds frames' numbers, and a `cap`.

## Extents

Each guest keeps a cursor in one block of 512 frames, and takes the next wholly free block when that is used up. An extent
reserves nothing, so the cap, admission and recovery are as they were. When no whole block is left, guests go round the
blocks that have gaps. The same 40 VMs now take 1.3% of their 680 MiB, their processes' own tables included.

Two kinds of frame stay on the common path, by reasoning and not by measurement:

- An arriving guest's first frames. They come in long runs anyway, and a huge page is put only behind a block whose every
  frame is absent. With an extent for each guest, a crowd of small guests would get none.
- The frames of checkpoints. They replace frames that are freed at once, and warm frames are the cheaper to write. So a guest
  that comes home from a loan has its hot pages interleaved with those of its group.

## The index of templates

It had 1,024 slots for held templates and for those that only arriving VMs map, and frames that found no slot were silently
left out, which unshared them for good. To refuse the group would have let 1,024 held templates bar every drain. A larger
table at the front of the ledger would have changed its layout. So further labels are appended behind the ledger's end, only
when they are needed, up to 16,384. Beyond that a group is refused. A host still holds at most 1,024.
