# Disks again: saves, old folders, and tests that take seconds

Cloud images and moving disks came back from the parent of 51e53c37, with the designs of [disks.md](disks.md) and [moving-disks.md](moving-disks.md). This entry has what is new.
Every run was under TCG, on 32 cores that were shared with other work, at a load of 80 to 230.

## A base that is slow

A move aborted if the disk's base took over 10 s to arrive, since the keeper counted as booted only once it had a folder, and got that after the base. Now the folder always comes first.
A test lets the base take over 15 s.

## Saves

| option | why, or why not |
| --- | --- |
| Write the disk's blocks into the save, as a move sends them | It needs no code, but copies a disk onto the disk that already has it, while a battery runs down. |
| Refuse to save such a VM | A host with one could not be rolled without a spare. |
| **Leave the disk in place, with a stamp that names the save** | Chosen. |

Old memory over a newer disk would ruin the guest's file system, and `vm resume --force` allows just that for other VMs. The shelved design had the agent erase the stamp before a boot, but a guest also runs again after a failed save,
after a resume, and under a new agent. So the keeper erases it, in the one place where a guest is let run. A VM whose save is spent, damaged or without its stamp becomes `stopped`, and not `lost`, since its disk is sound.

## Folders that are old, replaced or unreadable

An independent check found the first two of these on the day that disks came back.

- **A stopped VM ran twice.** A host came back with an old state folder, the registry was restored, and the host that really ran the VM was still awaited. `vm start` booted the old disk.
  Now a stopped VM boots or moves only if a registry that awaits nobody gives it to that host.
- **Flushed writes went into a file without a name,** when the state folder was replaced under a running guest. A later boot had the old disk, and a move would have sent it. To refuse stops and moves would have left the only good copy in a
  process. So when a new agent gives the folder, the keeper compares it with the file that it has, and copies that back. Until then a flush into a removed file waits, as on a full disk, and the agent reads no file but the guest's.
  The keeper does not do this unasked, since a state folder that has only been renamed would be made again at its old path.
- A folder that no VM can be made of was left alone, and its host was called empty. Now it is named among what the host still has.

A VM whose state folder was not mounted was called `lost`, and to delete it as such erased its disk once the folder was back. The host cannot know better, since all its notes are in that folder.
So the VM's record now says that it has a disk. Such a VM is `unknown` while its host lacks it, only `--force` deletes it, and no drain calls its host empty. The price is that force is also needed after a host has really been reinstalled.

## Tests

The shelved tests used Debian alone, took 500 to 650 s, and needed 260 s more for the image and its template. An image with busybox and QEMU's guest agent builds in 8 s and becomes a template in 15 to 25 s.
The ten tests that CI gained, two of them for [a held QEMU](held-qemu.md), passed 20 times of 20, four at a time. That took 220 s of one worker for each round. One thorough test still boots Debian, for cloud-init and systemd.

A killed host keeps its page cache, so most of these tests cannot see a missing sync. `test_real_power_cuts.py` shuts an ext4 down without a flush. In 12 moves with such a cut of the source, the destination or both, the VM
moved 5 times, was stopped 4 times, and lost no flushed block. At first that test remounted the same file, and got the dead file system back, since another test's mount namespace still held it.

## Beside stock QEMU

`bench/qemu` drains Redis guests of 256 MiB by Caravan and by stock QEMU in turn, at 1 Gbit/s. Stock has multifd and zstd, no TLS, and its destination's processes are started beforehand. Each row is one run.

| guests | by | load | s | MiB sent, both ways | MiB on the destination | clients' wait, median, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | Caravan, before disks came back | 91 | 2.2 | 44 | 222 | 310 |
| 2 | stock, both at once | 90 | 1.5 | 83 | 380 | 227 |
| 20 | Caravan | 174 | 29.4 | 90 | 853 | 6,212 |
| 20 | stock, one at a time | over 170 | not finished when the run was ended | | | |

Those times say only that twenty emulators do not fit on so busy a machine. [real-guests-measured.md](real-guests-measured.md) has a quiet one's, and what is still to do.
