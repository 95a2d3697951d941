# Disks for QEMU guests

## The problem

A writable disk is state outside the guest's memory. Caravan keeps two copies of a guest during a move, goes back to the older one after an abort, and lets an operator revive
one much later. Each of those can put two writers on one disk, or one writer whose cache is older than the disk. QEMU is not trusted and can open no file, and a template comes from a user.

## What was chosen

**The keeper is the disk.** It serves QEMU over a socket, in the oldest form of NBD, which needs some 80 lines. The other way was to hand QEMU a qcow2 file. That was not built, for three reasons:

- QEMU caches qcow2's tables, and drops them only on the paths of its own migration, which a keeper does not take for a stop or an abort.
- A descriptor cannot be taken back, so a QEMU that has been taken over would go on writing after its guest has left.
- A qcow2 file names other files.

**The overlay is the disk XOR the image.** A hole then reads as the image, so there is no map of blocks: none to cache, none to order against the data in a power cut, and no reading before a partial write.
A map with a byte for each block was the first design, and was dropped for that ordering. The price is that only `caravan-keeper --export` can read an overlay.

**The image is pages of the template,** after the RAM. So it is stored, copied, shared, sent once and audited by the code that was there, and no template names a path. The price is memory, and
an audit that grows with the image: about 60 ms of the pause for an image of 4 GiB with 450 MiB of data, against 10 ms for one of 64 MiB.

**One rule keeps writers apart:** a guest runs only while its keeper holds the overlay, and only if that has the stamp which the guest's state names. The protocol did not change. A lock alone is not enough,
since a destination that wrote and then died leaves the lock free for a stale copy. The stamp changes at the first write and not at each start, which keeps a flush out of the pause, and lets a copy be revived if the other never wrote.

**The folder is proved to be the same by a lock.** The source's keeper has a shared lock on the overlay for all its life, and the destination must see it. A file with a random name or content would
pass in a folder that is only mirrored, and would not show whether locks are shared.

**The shim copies the disk's bytes in user mode.** QEMU reads from the socket straight into the guest's RAM, and a userfaultfd without privilege fails such a call. None of QEMU's block filters copies in both
directions, short of encryption. So the shim stands in for `sendmsg` and `recvmsg` on that socket. One host in `test_disks.py` runs without the privilege.

**Only a tombstone deletes an overlay,** since it is the one proof that the VM has been deleted everywhere. A deletion can succeed and leave none, if another host has taken the record over meanwhile.

## Figures

[docs/disks.md](../docs/disks.md) has the pauses, of ten moves for each row.

Of 190 moves with a disk, 31 paused for 0.36 to 0.55 s, all of it before the audit. The first guess was the flush, but it also happened in 5 of 60 moves with the overlay in memory,
while no flush beside them took more than 42 ms. The second was a write that waits at the throttle while QEMU is told to stop. The keeper now serves that at once, and the long pauses stayed.

The cause was in the transport, and had nothing to do with disks. A bulk stream that had just gone out of use could take the wake-up meant for one in use, which then slept
until its next keep-alive. It now passes the wake-up on. Of 60 moves without that, 19 paused for 0.27 to 0.54 s; of 60 with it, none paused for over 52 ms. No test guards it.

## One hang

In the first run of the test of aborts, a guest that had just moved stopped answering while it read its whole disk into fresh memory. Its overlay was sound. Some 100 further tries on that
code or the next did not show it again, nor did 600,000 direct reads, which were to test a guess that TCG loses a virtio interrupt. The likely cause is a page that the kernel unmaps between the leave to split it
and the write, which the keeper then never put back. That was found separately and mended in ef9c7a7. It has not been shown to be the same fault.
