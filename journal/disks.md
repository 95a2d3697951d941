# Cloud images, disks, and a VM's whole life

## The problem

A real guest booted only from a kernel and an initial RAM disk. An outside check had to take Debian apart to run it, was refused its qcow2 file, and found the VM `lost` after `reboot`
and after `poweroff`. Its clones kept their parent's machine id. With the disks of commit 09f7980, a full folder aborted the guest's file system, and the image took host memory.

## The disk

The keeper serves the disk to QEMU by NBD, as at 09f7980, because a sealed QEMU can open no file and a descriptor cannot be taken back. The rest changed.

| | at 09f7980 | now |
| --- | --- | --- |
| the image | pages of the template, in RAM | a file that is named by its digest |
| the overlay | the disk XOR the image, with no map | plain blocks of 4 KiB, and a bitmap |
| a flush | one `fdatasync` | two if there are new blocks: the blocks, and then their bits |
| no space | an I/O error | QEMU stops the guest, and the keeper lets it go on |

The digest is over the chunks that are not zeros, with their offsets, so a large and empty disk costs nothing to name or to check. The template's last page has the digest, so the template's
own digest covers it. A VM has a hard link to its base. That needs no count of users, and the VM still starts when its template has been deleted.

The server could have held a write back until there was room. But QEMU's `stop` waits for every request, so such a guest could not have been paused or dumped.

## A stopped VM

A second list of VMs, for those that are only on disk, would have had to be known to the inventory, listings, deletion, quarantine and drains. So a stopped VM is an ordinary resident whose
guest has no process and maps only the zero frame. Whatever ends a VM also ends its folder, and none of those callers changed.

A guest's own reboot is a reset inside its QEMU, so that the console stays open. A QEMU that has loaded a state has only the ROMs that came with it, so the VM's file keeps the template's,
for the clones of a VM that has been started again.

## cloud-init

It runs once, when the template is made, and a clone is given its identity by a script through the guest agent. The seed is QEMU's `vvfat` on virtio, which needs no program to make an ISO. A state loads only into the
machine that saved it, so the drive stays, with zeros in it.

## Figures

The tests' image under TCG, with 256 MiB and one processor, on a machine of 32 cores whose load was 30 to 60. They are from the logs of two or three runs, and say nothing about KVM.

| | seconds |
| --- | --- |
| building the image, as root and as an ordinary user | 58, 88 |
| `template create` | 63 to 64 |
| `template copy`, between two namespaces | 2.2 |
| `vm create` | 6 to 8 |
| `vm stop` | 3.7 to 4.8 |

## Wrong guesses

- Taking modules from cloud-init and masking one of its four stages was meant to bring the boot well under a minute. It stayed at 63 s. So the tests' template is made once, as a stage of its own.
- A guest that had just been started went silent, which looked like a fault of the network. A second `vm stop` had pressed the button of the stopped VM, and the press outlasted the start.
- A test hung after a guest's reboot, which looked like a failed reset. The guest was well. The test's SSH client had connected just before the reset, and waited for a greeting.
- A folder without its VM's file was taken for one whose making had been cut short, and was removed with its overlay. Such folders now bear a mark.
- An independent check pointed out that `qemu-img convert` takes what is missing from a file for zeros, and that cloud-init only warns of user data that it cannot parse. Both are now refused.

## What is left

[moving-disks.md](moving-disks.md) has the moves. A VM that has been started again runs its host's firmware, while its
file has the template's. Hosts whose firmware differs have not been tried.
