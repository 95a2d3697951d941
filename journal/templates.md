# Keeping templates on disk

## The problem

Templates lived only in a host's memory. A small process, the anchor, kept that memory in existence
between two agents, but nothing kept it through a reboot. A roll whose hook rebooted hosts, which is what
most rolls are for, therefore erased every template in the fleet and ended as `done`. The tests of rolls
had never rebooted a host. Nothing stopped `template delete` from deleting the last copy either.

## What was chosen

**One file for each template**, in the state folder. Its first page gives the name, size and digest, and
the template's pages follow, with holes for zeros. It is written from the host's frames under another name,
synced, and renamed. Because it is written from frames and not from the upload, the same code writes a lost
file again from memory. The price is that writing does not overlap with the upload.

**A generated template is stored as its seed**, and checked by the same digest, so scenarios and
benchmarks write 4 KiB for each. If a later version generates other bytes from a seed, the digest refuses them.

These are three runs each, for a template of 256 MiB, on a machine that was busy with other work:

| | before | after |
| --- | --- | --- |
| Creating a generated template | 0.42 to 0.46 s | 0.43 to 0.52 s |
| Importing one from a file | 0.47 to 0.53 s | 0.78 to 1.28 s |
| From starting an agent to its first answer, after a host with three of each was killed | 0.07 to 0.09 s, with none left | 2.3 to 2.5 s |

**The file is written before etcd is told, and removed after.** In the other order a crash would leave a
record of a copy that does not exist, and that record would let another host delete the real last copy. In
this order the worst outcome is that a command which never answered turns out to have created a template,
or not to have deleted one. `TemplatesOnDisk.*` cuts the power at every step of both commands.

**The last copy is guarded in etcd.** The transaction that removes a host's record is conditional on
another host's record of the same digest, so of two hosts that delete at once, one is refused.

**Loading comes after recovery and before the agent takes commands.** Residents are being served by then,
and lent guests have been settled. Loading in the background was considered, but every command and the roll
would have had to know about a template that is half loaded. A host with guests has its templates in memory
already, so its restart is not delayed: its files are checked, and written again if need be, in the background.

**A file that etcd has no record of is loaded.** Either the folder is old or etcd has lost data, and the
agent cannot tell which. Bringing back a deleted template costs some memory, while deleting the file could
destroy the only copy. For the same reason a file whose name now stands for other bytes is renamed and kept.

**A roll notes each host's templates before the hook, and looks them up in etcd after it.** Refusing to
service any host that holds a last copy was considered, but that would stop ordinary reboots, which lose nothing.

The anchor is gone; it was last in e3a8a32. That gives up one thing: a host with no guests that loses its
state folder while it has no agent now loses its templates.

## Copies between hosts

After a drain, the destination could not create a VM from a template that its 40 new guests mapped, because it had only the frames that they
mapped. The error told the operator to create the template again, which fails without the original file or seed.

Three ways to move the bytes were considered.

- **Through the command line**, reading from one agent and writing to the other, needs no new trust between hosts. But the operator's machine is
  seldom at an edge site, so each template would cross the wide-area link twice, and a program that calls `CreateVms` would get no fetch at all.
- **By the agents' API** would give hosts a role on a port that is now for operators alone.
- **By the data port** was chosen. Hosts already know each other there, and any host could already read a template by claiming it for an arriving VM.

The fetcher says which pages it has, and pins those frames until the copy is over. It believes neither them nor the holder: only the digest in etcd
counts. If that fails, it asks once more for every page, which also covers a seed that another release expands differently, and then tries the next holder.
Making the template whole from the local frames alone was dropped unbuilt, since every guest overwrites its first pages and so those never arrive.

A holder sends four copies at a time, and tells further callers that it is busy. They look the holders up again, so a copy to many hosts spreads as a tree.

**The guard on the last copy now counts only hosts that are alive.** With `template prune`, one command could otherwise have deleted every copy but the one on a dead host.
Pruning is planned by the command line, from each host's survey, and carried out by the ordinary guarded delete. So a stale plan can cost a fetch, and never the last copy.

On a busy machine, over loopback with TLS, copying 256 MiB took 0.9 to 1.1 s from an imported template, and 0.5 to 0.6 s from a seed, in three runs each.

## Templates ahead of a roll's drains

Sending a template just before a drain saves nothing, since the same link carries it either way. It pays in two cases: while the spare has to wait anyway, and when only
a seed need be sent. To find the spares that wait, the runner asks its own schedule what it would begin if the roll's limits were higher.

The first version fetched a template only if the VMs mapped three quarters of it, on the guess that a dozen VMs together map nearly all. They do not: Lumenfield's VMs
write much the same pages, and map 64% of each template. The bar is now a half, and a drain that falls due waits only for the one fetch that is under way. By arithmetic, at full size
and 1 Gbit/s, that risks 13 s of a drain's 646 to save up to 69. The saving has been seen in bytes (`test_template_copies.py`), and not yet timed at that size.

Following the schedule's prediction strictly would never finish a fetch. A spare looks fuller in mid-fetch, so the schedule prefers another. Hence a fetch that has begun goes on.

## What is left

- A file is checked when an agent starts, and not while it runs, although one that disappears is noticed.
- Entering a template in the host's index is one walk of its pages under the host's lock, as it was before.
- A fetch that breaks off starts again from the beginning.
- `fleet roll --dry-run` does not allow for the time that templates sent ahead will save.
