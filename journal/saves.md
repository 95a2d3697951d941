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

**To run guests while their pages follow was not built.** A file is known to be sound only once all of it has been read, which takes 30 s at full size, so no VM can both
answer within 2 s and never run from a damaged file. The nearest promise is that no damaged *page* runs: a guest would wait at one, after it had taken writes and used its save up.
That weakens P13. The time itself is within reach: on a quiet machine the index and the tables are ready 0.22 to 0.56 s into the load of 9 to 18 GiB. It also needs residents with absent pages, which the next agent would have to go on loading, and which could not be moved, cloned or saved meanwhile.

**An agent that restarts is no reboot.** It used to resume the VMs of a host that had just been called safe to switch off, and use their save up. So the roster names the boot,
and in that boot only an order or `--resume-after` resumes it. That held only under systemd at first, since elsewhere a host's boot may be no more than the end of its processes.
There a save now leaves the sentinel that a roll uses for the same question, and the boot counts as the same only if the next agent finds that alive.

## Who orders a save

The disk is the last target of a drain's order, so a deadline, a rule or a refusal sends VMs there with no logic in the command line. A roll gives such an order only
when waiting for a neighbour could not help, since a save is an outage.

| option for the shutdown | verdict |
| --- | --- |
| A second unit whose `ExecStop` runs `caravan drain`, as libvirt-guests does | It needs the agent's address and a valid certificate, and an upgrade must enable it and never restart it. |
| The agent's own unit sends SIGPWR if systemd is `stopping` | Chosen. It needs no setting, and leaves no cordon, since nobody would lift it. |
| To move VMs at a shutdown | Off by default, since neighbours share a battery. With `shutdown_deadline` the agent gives itself the order of `drain --to-disk --deadline`, and then saves whatever is left. |

**A far deadline gave up its link after 2 s.** From then on, one forecast that calls a VM late sends it to the disk for good. On a starved machine that stood still for up to 1.5 s at a time,
drains with ten minutes to go were cancelled within seconds, and saved VMs that could have moved. The link's trial is now at least a fifteenth of the deadline, which changes nothing up to 30 s, and
takes no more than that share from the disk. A standstill after the trial can still cost a move, though never a VM.

The VMs that a rule selects are [always saved](drain-orders.md#rules-at-a-shutdown).

## What a failed move has left

A shutdown saved only the host's own VMs, and so lost one whose only copy was in quarantine. It also lost a copy that waited for a silent destination, which is just what
a power cut in the middle of a drain leaves. And a takeover that waited for the registry came before the save, without limit, so it cost the destination all its other VMs.

| how the copy comes back | verdict |
| --- | --- |
| Loaded at the start, as if it had been adopted | Not built. It delays the host's own VMs, takes their memory, and still needs a stand-in when the load fails. |
| As a `Saved` guest that is flagged as quarantined | Not built. The migration would not find it among its copies, and would report the VM as lost. |
| As a `Quarantined` guest without memory, with the marks of its migration | Chosen. Listing, revival, discarding and the peer's word work as before. A revival makes it `Saved`, and it resumes as any save does. |

- Such copies have a file of their own, written after the host's VMs. It may stay for days, and would otherwise keep the whole save on the disk.
- A copy in a file is never taken back by itself, even if its destination has refused it, since the file may be from an old disk (P13).
- [A copy whose commit no member settles](bug-shutdown-in-a-commit.md) is put in quarantine by the protocol, and is then saved like any other.
- A check found that such a file could be revived twice, and take its VM back in time unasked. A second revival now needs `--force`, as a second resume does.
- Copies that are revived one by one no longer share anything but their template.
- Damage to a file's pages shows only at the load, when the revival is on record already.
- A copy with a disk is left out. Its disk comes back in quarantine by itself, without its memory.

## What the seeds found

`simulate --saves` cuts the power, kills agents, fails the disk and puts old disks back, all around a save and its resume.

- A spent save whose record had moved on made its VMs impossible to delete.
- Drafts were left behind.
- A save that could not be read was called lost, though the next read might succeed.
- If the disk would neither sync a failed save nor remove it, a power cut just afterwards resumed it, and undid writes. The registry is now told at once.
- A VM that had resumed without the registry was ahead of its record, which its deletion then left behind.

## Figures

`bench/save` times a save and a resume, and then direct I/O of as many bytes on the same disk. The times include the command's start, or the agent's.
These are of 004da969 on a quiet virtual machine with 32 cores, one run each:

| lumenfield at | 1/8 | 1/8 | 1/4 | goal |
| --- | --- | --- | --- | --- |
| footprint, GiB | 9.0 | 9.0 | 17.9 | |
| file over footprint | 1.007 | 1.006 | 1.024 | 1.02 |
| save, and the disk's writing, s | 6.2, 7.5 | 6.3, 5.2 | 20.2, 15.0 | |
| save over the disk | 0.82 | 1.23 | 1.34 | 1.15 |
| of the save: before the stop, after it, and outside the writer, s | 2.8, 3.0, 0.4 | 2.6, 3.3, 0.4 | 18.0, 1.2, 0.9 | |
| resume, and the disk's reading, s | 6.6, 6.2 | 4.3, 4.7 | 18.5, 8.5 | |
| resume over the disk | 1.08 | 0.93 | 2.17 | 1.15 |
| the dry run's error | -36% | -43% | -68% | 20% |

That disk has no one speed. At 1/8 it took the first three quarters at 2.6 GB/s or more, and the last at 0.8 GB/s. The audit is not to blame, since at 1/4 it had twice the work
and ended within 1.1 s. The dry run writes for a second, and so sees only the first speed.

In bc2b5fee a dry run writes for up to 10 s, and takes its rate from the second half. `bench/save` there writes its probe while the save still has its blocks, and touches
as much memory before the resume. Nothing in the writer or the loader had changed. These ran in this order on a machine of the same kind, and the last has pages that compress:

| lumenfield at | 1/4 | 1/4 | 1/4 | 1/8, with etcd's program as content | goal |
| --- | --- | --- | --- | --- | --- |
| file over footprint | 1.013 | 1.031 | 1.008 | 0.53 | 1.02 |
| save, and the disk's writing, s | 11.8, 24.6 | 23.8, 25.9 | 8.7, 25.6 | 3.6, 8.5 | |
| resume, and the disk's reading, s | 10.3, 9.0 | 10.7, 9.4 | 11.0, 10.3 | 3.3, 5.1 | |
| resume over the disk | 1.15 | 1.13 | 1.07 | 0.65 | 1.15 |
| touching that much memory, s | 3.9 | 0.5 | 0.6 | 0.3 | |
| the dry run's error | +109% | -11% | -4% | -29% | 20% |

- **The resume keeps up with the disk if the machine has had its memory before.** The 2.17 above had no such warming. That is the likely cause, and was not shown by a pair of runs.
- **A save's ratio to this disk means little.** The same save took 8.7 to 23.8 s. The disk seems to write blocks that it has had three times as fast as new ones, which would
  also explain the +109%: that dry run got new blocks, and left them to the save. The slowest save had the most time to write pages twice, and so missed the goal for the file.
- Packing about halves the file, and the resume then beats the disk's plain reading.
- The forecast leaves out the 0.4 to 0.9 s outside the writer, which is most of the last run's error.

**The longer dry run stayed out of the tree.** It met the goal in two runs of four and had the worst error of all in a third, and the two designs were never run by turns.
It also keeps the VMs busy for ten times as long, and a real `drain --to-disk` without a deadline is refused meanwhile. 35dc9543 has it with three mends, which were compiled and never run:
a deadline keeps the trial of 1 s, a shutdown cuts it short, and a host that is written out early takes its rate from the whole trial.

The figures before those were taken on a busy machine. These are three alternate runs of lumenfield at 1/32, which is 2.26 GiB, on 32 cores at a load of 165 to 316,
and a disk of about 0.8 GB/s. The later build also has the receiver that lands pages without locks.

| | 7906e56e | 13086727 | goal |
| --- | --- | --- | --- |
| file over footprint | 1.021, 1.017, 1.031 | 1.019, 1.020, 1.015 | 1.02 |
| save over the disk | 4.4, 2.0, 4.2 | 1.3, 2.5, 3.1 | 1.15 |
| the agent's processor seconds for it | 6.2, 6.1, 7.1 | 4.2, 4.3, 4.8 | |
| resume over the disk | 4.9, 2.5, 3.3 | 2.6, 5.8, 5.2 | 1.15 |
| the agent's processor seconds for it | 7.2, 6.3, 5.9 | 6.2, 7.9, 8.4 | |
| the dry run's error | -47%, -22%, -30% | +13%, -32%, +8% | 20% |

So a save costs 30% less of the processors, and **no gain has been shown for a resume.** At 1/64 its processor seconds fell from 4.8-5.0 to 3.7-4.3, and its time stayed the same.

The changes were not timed one by one, nor was packing timed:

- Payloads begin at a page, so direct I/O needs no copy.
- A drain that only saves takes no census, and reads its templates' files during the save, where it used to afterwards.
- A resume reads shares while it builds the tables. It then reads guest by guest, since in the file's order each guest's audit waited for a hot page at the very end.
- The dry run ends with a sync, and adds the second walk of the tables.

The agent logs its phases. In the best of those runs:

| | phases, in ms | outside them | the disk alone |
| --- | --- | --- | --- |
| save | survey 55, create 33, write 2,278, stop 4, the rest and the audit 915, tables 130, sync 11 | 1,214: the command, the commit, and the check of the templates | 3,464 |
| resume | index 182, prepare 113, tables and shares 1,099, the rest and the audit 5,109, processes 6 | 1,237: the agent's start and the registry | 2,937 |

**What stands in the way.** The writing keeps up with the disk, and the rest of a save is outside it. A resume waits for processors: the kernel's clearing of huge pages is
by far the largest item in its profile. Making those 500 ms ahead gained nothing, at 7.2-10.9 s against 7.7-11.4 s, and was dropped. At 1/16 that clearing was 60% of the loaders' samples, at about 0.5 GB/s for each core.
`bench/save` therefore now times the first touch of as much memory too.

## Where each goal stands

The figures are those of the two tables from quiet machines. None is at full size, and none is from a physical disk.

| goal | measured | what stands in the way |
| --- | --- | --- |
| The file is 1.02 times the footprint | Met in four runs of six. The others had 1.024 and 1.031. Pages that compress gave 0.53. | A page that is written during the save is appended twice. The two misses were the two slowest saves, at 20 and 24 s. |
| A save takes 1.15 times the disk's time | Met in five runs of seven, and missed with 1.23 and 1.34. That does not show the goal to be met. | The same save took 8.7 to 23.8 s on that virtual disk, so the yardstick varies by more than the margin. Caravan's own cost outside the writer is 0.4 to 0.9 s. |
| A resume takes 1.15 times the disk's time | Met in all four runs into memory that had been touched, and in two of three without. The third had 2.17. | The first touch of memory, which took up to 3.9 s for 18 GiB by itself. A host that has just booted may pay it. |
| VMs answer within 2 s, and their pages follow | **Not built.** | [P13](#resuming-once) forbids running from a file before all of it has been checked, and reading 18 GiB took 8.5 to 10.3 s. The tables are ready after 0.22 to 0.56 s. |
| The dry run is within 20% | **Missed.** It was 36%, 43% and 68% too short. | One second sees only the disk's cache, at 2.6 GB/s, where the save ends at 0.8 GB/s. Ten seconds gave +109%, -11%, -4% and -29%. |

## Metrics

A rebalance took a host with saved VMs for an empty one, and filled the room that they need to resume. It now leaves such a host out. Other placement relies on the drain's cordon.

`can_be_emptied` used to ask for one neighbour, so at 56% full it was 0 for every host, and its alert never ended. It now fills up to 16 neighbours with VMs of the mean size.
The times are bytes over the rate of the last save or the largest recent migration, and a host without a migration borrows its site's slowest. A restart forgets those rates.

## Restaged tests

- `lose_the_registry_at` stops the source at `reclaiming` too. If the destination was slow after its commit, the source could take the VM back before the test had killed etcd.
- `assert_no_leaks` and `store_bytes` wait for an answer of each agent. They took an agent that was silent for 1.5 s for one without templates, or without a store.
- `test_systemd.py` built three packages in its first test, which took 235 s of that test's 240 on two starved cores. Each release's is now built by the test that installs it. Light compression
  cut a package from 36 processor seconds to 20.
