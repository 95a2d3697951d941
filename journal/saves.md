# Saves: a file as the destination, and a shutdown that loses no VM

## The problem

A site of one host, or a full one, could not reboot without losing its VMs, and a plain `reboot` killed them on any host.
A save of each VM by itself needs 160 GiB for lumenfield, and would not fit back into its 128 GiB.

## What is written

| option | verdict |
| --- | --- |
| A `Source` that talks to a pretended `Destination` | Not built. Loans, leases and the commit would all have to be faked, and a source cannot start without the registry. |
| An image with a fixed place for each frame, rewritten in place | Not built. It has no waste, but each dirty page is a random write of 4 KiB. |
| The `Sender`'s batches, appended | Chosen. Every write is 1 MiB, direct and aligned, from many threads. The headers go into an index at the end. |

An appended file grows by each page that is written twice. So shares go first, while the dirty log shows which pages are hot, and hot pages wait for the final stop.
They go earlier only if that stop would last over 2 s.

The file is not read back, since that would double the time. Each page is hashed as it is written, a ledger folds those hashes through the page tables, and the
result must equal an `Audit` of the stopped guests. That finds a write which the dirty log has missed. A resume checks each batch's checksum, and audits again.

The file holds templates' frames too, a sixth of lumenfield, so it depends on no other file. A resume reads them even if the host has loaded the templates,
so that damage anywhere is reported. The agent loads its templates first, because it answers no command until it has.

## Resuming once

A saved VM is a guest without memory. The first sketch had a table of saved VMs beside the hypervisor's, and would have needed its own listing, deletion and verdicts.

The conditional write raises the epoch. Its repetition must succeed, and an earlier agent's must not. We meant to store a ticket for that. It is enough to read the
records first: earlier agents are fenced by then, so any later rise is this agent's own.

The write comes after the load, so a power cut costs an operator's `--force` only in the few milliseconds before the guests run.

**A wrong guess** was that a stop which lapses would do until the guests are freed. If the agent dies just after the rename, the guests run on and take writes, and after a
power cut the save would undo those. So they are put in quarantine, under the save's id, before the rename, and the next agent goes by whether the file has its name.

A save resumes as a whole. To resume one clone by itself would give it copies of all that it shares with its family.

A VM's disk stays where it is. Its modification time was to show whether it had changed, but a keeper may write as it exits. A random stamp that `vm start` erases is exact.

## The shutdown

| option | verdict |
| --- | --- |
| A second unit whose `ExecStop` runs `caravan drain`, as libvirt-guests does | It needs the agent's address and a valid certificate, and an upgrade must enable it and never restart it. A host's certificate cannot read the rules. |
| The agent's own unit sends SIGPWR if systemd is `stopping` | Chosen. It needs no setting. The registry tells the agent which neighbours may take which VMs. |

The shutdown leaves no cordon, since nobody would lift it. It halves a group that is refused, and if the disk is too small it saves as many VMs as fit.
`tests/shutdown/run` tries all this under systemd.

## Figures

`bench/save` times a save and a resume, and then direct I/O of as many bytes on the same disk. The machine's 32 cores had a load of about 200 in these runs,
so the times are rough. None was taken on a quiet machine.

| scenario | file over footprint | save | the disk writes | final stop | resume | the disk reads |
| --- | --- | --- | --- | --- | --- | --- |
| lumenfield at 1/16, 4.5 GiB | 1.018 | 4.8 s | 4.2 s | 0.95 s | 16.2 s | 2.3 s |
| the same | 1.015 | 3.5 s | 3.0 s | 0.43 s | 7.6 s | 2.4 s |
| the same | 1.016 | 3.9 s | 2.9 s | 0.57 s | 7.2 s | 2.3 s |
| the same, under `perf` | 1.013 | 3.0 s | 3.3 s | 0.60 s | 6.5 s | 2.6 s |
| sandboxes, 1,000 VMs, 1.7 GiB | 1.076 | 3.8 s | 1.1 s | 1.43 s | 5.6 s | 1.0 s |

For lumenfield the file meets its goal of 1.02, and the save is near its goal of 1.15 times the disk. **The resume misses that goal.** Of its 7 s, 2 s pass before it
begins, while the agent starts and loads its templates. The largest cost of the threads that save and load is the kernel's clearing of fresh pages, at 28% of all samples.
Two things have not been tried: to load the templates after the save, and to run the guests while their pages follow.

## What the checks found

An independent check found that a saved VM which the registry had put in quarantine was given a process, over memory of zeros, as a lent copy would be.

The file holds messages of `wire.proto`, and hosts are upgraded while their VMs are saved. No test yet resumes a file of an earlier build, so add one when 0.2.0 is released.
