# A running VM is dumped from a fork

A VM stood still for the whole of its dump, and for at most 5 s, so one of 4 GiB always failed.

A clone would have done, but it is a VM: it has a name, a port and a process, and the next agent would have to clear it away.
The fork is only pins on the frames, taken after the guest's pages are write-protected. Pins live in the agent's memory, and a
new agent counts frames afresh, so no death leaks one. They are dropped as their pages are read.

Each page that the guest writes meanwhile takes a second frame. Reserving those would refuse most dumps on a busy host. So the
fork is `Reclaimable`, as an inbound migration is, and fails when a resident needs a frame. At first it ranked by age among the
migrations, and an independent check had a stalled dump abort one drain and get another refused. It now goes first, and admission counts
the frames that only it holds as room. A paused VM is still read in place,
which needs no frame, and that is the way out on a full host.

In one run on a busy machine, a running VM of 4 GiB was dumped whole in 22 s, and its slowest reply to a client took 35 ms.

The cost that remains: as after a clone, the guest's next write to each of its pages needs the agent, once.
