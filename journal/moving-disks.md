# Moving and lending disks

## The problem

A VM from a cloud image could not move. At commit 09f7980 such VMs could, but not on loan, so forty of them stood still together for 2.4 s.
The audit reads all of an overlay after the handover, so without a loan the pause also grows with the disk. Moves and loans were therefore built together.

## A disk as more pages

The blocks follow the guest's memory in one range of pages (`qemu/memory_with_disk.h`). The sender, the faults, the stamps, the throttle, the checkpoints and the audit needed no code for disks.
Only what counts frames had to leave them out. A prepared copy keeps its pages in frames, so it did need a case for blocks. A stream of its own would have repeated all of those. The options below were compared on paper.

A block that is still the base's must cost nothing, so it counts as the zero frame. A block that the guest has filled with zeros must differ from that.

| option | why, or why not |
| --- | --- |
| Send each block XOR the base's | Damage to the source's base under a written block would spoil good data, and pass the audit. It also packs badly. |
| A third kind of page | Maps, rollbacks, checkpoints and the audit would each need a case. |
| **Show written zeros as a page that starts with a random mark** | Chosen. The guest never sees the mark, and the page packs as well as zeros do. |

The base goes by the stream that templates use, while the guests' keepers wait to boot. At first that held up a whole group under a deadline too, so there it now waits for its VM's turn. As pages it would have been audited at every move. The price is that forecasts and `wire_bytes` leave it out.

## A loan

**On the destination the guest writes in place,** after the agent has hashed the block. A rollback sends those blocks again, as it does pages. A log there would have had to be merged at the commit.
Its flushes do nothing until the leave, since the source has all that any client has seen.

**On the source each checkpoint goes into a log, which is synced before the receipt.** Written straight to the overlay, a power cut could keep half of one, across the guest's own barriers.

QEMU's `stop` finishes every open request and then flushes. So a checkpoint could have had hundreds of MiB where 16 are allowed, and each pause an `fdatasync`.
Instead the keeper fails those requests as on a full disk. QEMU keeps them in the guest's state and repeats them, on whichever host it runs next.

## The commit

What an agent notes beside a guest is lost with the power. `agent/host/disk_custody.h` says what goes into the VM's file instead, and when. The protocol did not change.

Our first plan restored a destination's disk as a copy in doubt. But that copy may have died and been given up, with the source running ahead, and its word would then end the live one.
So it goes into quarantine, unless the source has recorded the move. That needs an operator only if the power fails between the list and the word.

The exploration cuts the power at every step. It found that with `--commit each` the source's file could name a round that etcd never got, which left the VM in quarantine.
The file is now written after the record, and before the leave.

A stopped VM is given a keeper without a QEMU while it moves. To the protocol it is a guest that never writes.

## Figures

Debian 12 with PostgreSQL 15 under TCG, with 512 MiB, two processors and an overlay of 60 to 92 MiB. `pgbench` had three clients, and a fourth noted each insert that was acknowledged.
Each state folder was an ext4 of its own. A power cut shut that down without a flush (`EXT4_IOC_SHUTDOWN`), so unsynced writes were really lost. The machine had 32 cores and a load of 30 to 100.

| of 55 moves | |
| --- | --- |
| committed, aborted | 28, 27 |
| without a fault | 12 |
| with a power cut of the destination, of the source, of both | 12, 5, 1 |
| with an agent killed, a QEMU killed, the link cut | 14, 6, 5 |
| acknowledged inserts, and those lost | 3,263, none |
| boots after a power cut or a forced reboot, and those after which the balances added up and `pg_amcheck --heapallindexed` passed | 5, 5 |

Without a fault, at 1 Gbit/s in the default mode or pre-copy, the guest paused for 8 to 24 ms in 7 moves. Its client waited 0.25 to 0.75 s at worst, while QEMU translated its code again.
In post-copy the client waited 0.7 to 1.5 s, which is most of the copy.

An overlay of 802 MiB of noise moved in 1.4 s without a limit and in 7.7 s at 1 Gbit/s, one run each. While the guest rewrote it as fast as it could, in requests of 32 MiB, that took 7.8 to 9.4 s in the three modes.
The pause was 9 to 19 ms, except that post-copy held a reply for 224 ms.

## Clients that waited 1.4 s after a cut

That is when Linux sends a segment for the fourth time: after 0.2, 0.6 and 1.4 s. A keeper already passed on what came after its lease had ended. But a busy machine has leases of over 0.6 s,
so the first three tries all went into the guest that was then rolled back. Now the keeper passes those on too. This was found by reading, and has a unit test. Nothing helps if the destination is dead.
