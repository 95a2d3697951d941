# Saves: a file as the destination, and a shutdown that loses no VM

A site of one host, or a full one, could not reboot without losing its VMs, and a plain `reboot` killed them on any host.
A save of each VM by itself needs 160 GiB for lumenfield, and would not fit back into its 128 GiB.

## What is written

| option | verdict |
| --- | --- |
| A `Source` that talks to a pretended `Destination` | Not built. Loans, leases and the commit would all have to be faked, and a source cannot start without the registry. |
| An image with a fixed place for each frame, rewritten in place | Not built. It has no waste, but each dirty page is a random write of 4 KiB. |
| The `Sender`'s batches, appended, with the wire's messages as their index | Built first. Hosts are upgraded while their VMs are saved, so it would have frozen the wire. |
| The same batches, with an index of its own (`save_file.proto`) | Chosen. It holds only the final page tables, and says which pages a later copy supersedes. `tests/fixtures/0.3.0.saves` must always resume. |

An appended file grows by each page that is written twice. So shares go first, and hot pages wait for the stop. The guests stop when at most a quarter and 2 s
are left, so that their audit overlaps the rest of the writing. Batches are compressed only while the disk is the bottleneck.

The file is not read back, since that would double the time. Each page is hashed as it is written, a ledger folds those hashes through the page tables, and the
result must equal an `Audit` of the stopped guests. That finds a write which the dirty log has missed. A resume checks each batch, and audits each VM as it is loaded.

The file holds templates' frames too, so it depends on no other file, and an agent resumes before it loads its templates.

## Resuming once

A saved VM is a guest without memory, in the state `Saved` of its copy. A table of saved VMs beside the hypervisor's would have needed its own listing, deletion and verdicts.

One conditional write raises the epochs of a save's VMs, so a second copy of the file finds itself spent. The write comes after the load, so a power cut
costs an operator's `--force` only in the moment before the guests run.

**A wrong guess** was that a stop which lapses would do until the guests are freed. If the agent dies just after the rename, the guests run on and take writes, and after a
power cut the save would undo those. So they are held under the save's id before the rename, and the next agent goes by whether the file has its name.

**A second wrong guess** was that new epochs would do for guests that run on while the disk will not say what became of their file. Those epochs were in memory until the registry
answered, and a power cut before that resumed the file over acknowledged writes (`FileInDoubt.NoWriteIsTakenThatTheFileWouldUndo`, with and without the agent's death).

| option | verdict |
| --- | --- |
| A note in the state folder | It is mostly on the same disk, and an old disk lacks it. |
| To ask the registry before the rename | A cut-off site could no longer save. |
| To keep the guests stopped until the disk has dropped or marked the file, or the registry has their new epochs | Chosen (`GuestsInDoubt`). It costs an outage only while both fail, and `vm resume --force` ends that. |

A next agent also synced the folder only if it had files, and so trusted a removal that a power cut could still undo.

**A host that fails as it resumes still needs `--force`.** Some lasting write must come last before the guests run, and after it nothing can tell a host that ran them
from one that did not. The file's marks cannot, since a disk that was rolled back shows the same. The gap is one sync long, and a power cut just after it would have lost the VMs outright.

A save resumes as a whole. To resume one clone by itself would give it copies of all that it shares with its family.

To run guests while their pages follow was not built. A damaged file would then be found after its guests had answered their clients.

## Who orders a save

The disk is the last target of a drain's order, so a deadline, a rule or a refusal sends VMs there with no logic in the command line. A roll gives such an order only
when waiting for a neighbour could not help, since a save is an outage.

| option for the shutdown | verdict |
| --- | --- |
| A second unit whose `ExecStop` runs `caravan drain`, as libvirt-guests does | It needs the agent's address and a valid certificate, and an upgrade must enable it and never restart it. |
| The agent's own unit sends SIGPWR if systemd is `stopping` | Chosen. It needs no setting, and leaves no cordon, since nobody would lift it. |
| To move VMs at a shutdown | Not built. An agent knows neither its neighbours nor the rules. |

## What the seeds found

`simulate --saves` cuts the power, kills agents, fails the disk and puts old disks back, all around a save and its resume.

- A spent save whose record had moved on made its VMs impossible to delete.
- Drafts were left behind.
- A save that could not be read was called lost, though the next read might succeed.
- If the disk would neither sync a failed save nor remove it, a power cut just afterwards resumed it, and undid writes. The registry is now told at once.
- A VM that had resumed without the registry was ahead of its record, which its deletion then left behind.

## Figures

`bench/save` times a save and a resume, and then direct I/O of as many bytes on the same disk. This is one run of lumenfield at 1/64, which is 1.13 GiB, on 32 cores
with a load of about 200. The times include the command's start, or the agent's. **They miss their goals, and none was taken on a quiet machine.**

| | measured | goal |
| --- | --- | --- |
| file over footprint | 1.017 | 1.02 |
| save over the disk | 1.74 (1.37 s) | 1.15 |
| resume over the disk | 2.42 (1.76 s) | 1.15 |
| the dry run's forecast | 27% too low | within 20% |
