# What a QEMU that has been taken over can reach

This entry was written for 09f7980. The seal is the same today. `tests/puppet` has not come back, so the tests now show only that the seal is on, and that stale mappings end (`qemu/memory_test.cc`).

## The problem

At 51177ce QEMU ran as the agent's user with no filter. The tests still show what that allowed, with the seal turned off: code in QEMU read the host's key,
read another guest through `/proc`, wrote the arena by three routes, and grew a mapping over all of it with `mremap`.

The design asks for more than an ordinary sandbox gives. To need few mappings, QEMU's RAM lies over frames that are not its own, and only a
userfaultfd hides them. The guide says what holds now.

## What we chose

**A sealed QEMU can name nothing.** The filter lists what is allowed, and no call on that list opens a path or reaches another process.

| way | what we found |
| --- | --- |
| A list of what is refused, as QEMU's own `-sandbox` has | Each reading found more to refuse: `io_uring`, `MADV_COLLAPSE`, `F_SETOWN`, `prlimit`, `close_range`. Each new kernel would add to it. |
| Allow `open`, and confine it with Landlock | Not built. On Debian 12's kernel Landlock binds only the calling thread, so it must come before QEMU loads its modules and firmware, and leave those folders readable. Not every kernel has it turned on. |
| Refuse `open` | Chosen. QEMU opened one file after the seal, for its devices' state. It now finds that in an *fdset*, which it duplicates. This needs no root, so an ordinary user has the same protection. |

**QEMU leaves root at the seal, and not at its start.** QEMU 7.2 cannot be passed `/dev/kvm`, and opens it by name. Until the seal it has seen nothing of a guest's,
so it opens that and makes its userfaultfd with the agent's rights. Its user's number comes from its process id, so nobody keeps a list.
A change of user clears the signal that kills QEMU with its keeper. The first thread asks for it again, since any other could end the request by exiting.

**QEMU cannot close its userfaultfd.** We first meant it to close its copy. But the kernel ends the registration with the last descriptor, and then every frame
beneath can be read. The keeper's copy closes just before a dying keeper's signal is sent, and before the old QEMU is killed after a fork.
So QEMU keeps one, under a number that no allowed call accepts.

**A frame is hollowed out before it gets other bytes.** When the agent replaces a page of a stopped guest, a hostile QEMU keeps the old frame mapped.

| way | what we found |
| --- | --- |
| Keep the frame until the keeper has seen QEMU drop it | A hostile QEMU could then hold frames that no table accounts for, and the next agent would not know of them. |
| Hollow a frame out when it is freed | An agent that is killed between the two leaves a free frame that is still mapped. |
| Mark the frames that a QEMU has mapped | The marks must outlive the agent, which changes the ledger. |
| Hollow it out when it is reused | Chosen. It keeps no record. The free list does it for whole runs, only for frames that still have memory, and only once its host has had a QEMU guest. |

A frame that its last user takes over in place is hollowed out too. A fork used to read a page from QEMU straight into such a frame. It now reads first,
because a page that QEMU has leave to write, and has not yet written, has no other copy.

## What else the reading found

- The network card's socket was one for datagrams, from which `sendmsg` reaches any such socket on the host. A filter cannot see that address. It is now a socket of packets.
- The keeper looped for ever on a long line with no end, overflowed its stack on deep JSON, threw on a MAC that was no string, spun once QEMU closed its console,
  and kept every repetition of a fault. These were found by reading, and mended before the tests were written.
- QEMU had the agent's log as its standard error.

## How it is tested

`tests/puppet` is preloaded beside the shim, by a wrapper on the agent's `PATH`, and makes any system call that a test asks for. It turns parts of the seal off
by standing in for `seccomp_load` and `setresuid`, so the product has no switch for that.

We tried to show the stale mapping with a real loan on a slow link, and gave that up: the loan was recalled several times, so the QEMU that was
left behind did not stay stopped. `stale_mapping_test.cc` drives the same code with a real mapping and no QEMU.

Without the three lines that hollow frames out, three of its four tests fail. The seal came with 9fcf3b8, and takes 0.7 ms in a process of one thread.
What the hollowing costs a drain into a host that has just freed memory has not been measured.

As an ordinary user, with no bridge, every attack failed with the filter and succeeded without it. That was one run by hand.

Under real KVM and Debian's kernel, nested in TCG on an overloaded machine, there were nine runs, some of them with more logging.

| seal | outcome |
| --- | --- |
| Off, the filter alone, the user alone, and whole | One run of each passed its attacks. |
| Whole, twice | The console missed the 20 s that a new VM is given. One run was traced, and no call of consequence was refused. In the other the guest was still echoing the command. |
| Whole, once | QEMU exited without a word, 28 s after the VM was created. We did not find why, and cannot rule the seal out. |
| Not reached, twice | The boot that makes the template hung, and an agent missed its keepalive. |
