# After a restore, the only copy of a template was set aside

[templates-by-digest.md](templates-by-digest.md) has replaced all of this, which was last in 09d55dd.

**How it showed.** An independent tester of the operator's tools replaced a template under its name, and restored an older snapshot of etcd. If the host with the new bytes was restarted first, it renamed its file to `NAME~refused` for good.
`host delete` then gave that file up without `--force`.

**Cause.** The agent believed another host's record in etcd, which was as old as its own, and never looked again. `host delete` counted only the templates that etcd records.

**Fix.** A refusal on the strength of another host's record is a dispute, which an empty file `NAME~disputed` remembers. The agent asks the recorded holders every two seconds.
If one has the other bytes, the refusal is final. If the name comes free first, the file gets it back. `host delete` counts the refused files in the host's published figures.

**Tests.** `test_a_template_gets_its_name_back_from_a_holder_that_has_no_copy` and `test_a_host_is_not_deleted_with_the_only_file_of_a_refused_template`.

**Cost.** The state folder has a new kind of file, which earlier releases ignore. An old file can get its name back if the newer template is deleted before any of its holders has answered, as it would if its host came back after that deletion.

## Against the host's own record

A host that has no VM, or has rebooted, has its templates only on disk when its agent starts. If the only record of the name was then its own, and differed from its file, it could not tell an old etcd from an old folder.
The file stayed refused until an operator renamed it.

**A fix that was undone.** In a9cf7a2 a file noted a revision of etcd, and won over a record that had not been written since. But revisions begin again when etcd loses its data.
An independent tester gave the name other bytes after such a loss, and then put back a folder from before it. The stale file took the name in silence, and `vm create` made VMs of the wrong bytes.
That is worse than a refusal which keeps the file and says so. `test_a_file_from_before_etcd_lost_its_data_takes_no_name_from_a_newer_template` fails with that fix, and passes without it. No release wrote that field.

**The fix.** Digests do not order the two either, since a name can get its earlier bytes again, and clocks can be set back. So each write of a record has a random mark, and once it has been made the host notes the mark and the digest in its state folder.
A file wins over the host's own record only if the folder knows that record's mark, and the last digest that it noted is the file's. A folder cannot know a mark that was drawn after it was put aside, so an old one never wins.
Every start of an agent writes its records anew, so a folder also loses once the host has gone on from another. If the host's own record has a mark and the file does not win, the refusal is final, even if others hold the name too.
Before, stale files took the name once all its holders had come back with old folders. Another host's record alone is disputed as before.

**Tests.** `test_a_template_gets_its_name_back_from_its_own_hosts_record` and `test_so_does_one_that_was_copied_to_the_host` failed before, and so did `test_nor_do_the_old_folders_of_both_holders`. The tests beside that one put other stale files back.

**Cost.** Each write of a record costs a small write to the disk. The state folder has a new folder, `HOST.template-marks`, which keeps 4 KiB for each name that the host has ever held.
The key `hosts/HOST/templates/NAME`, which was empty, holds the mark. Earlier releases read neither.

## Three ways to miss a mark

An independent tester found that the final refusal also hit the fleet's only true file, which a dispute had saved before as long as the name had two holders.

- The same snapshot was restored again while the file was in dispute. Only files under their own names were compared with the marks. Now a disputed one is too.
- The disk had been full as the record was written, and the note was never tried again. Now the agent tries it every two seconds, for as long as it runs.
- The state folder was wiped after the snapshot. Now an agent that withdraws a record for which it has no file notes that record's mark, with no digest. Whatever the folder gets afterwards is later than that record.

The test is `test_and_one_that_had_two_holders_after_a_mishap`, and each of its three cases failed before. An agent reads one more key of etcd for each template that it has lost.

The third of these fixes brought a bug, which an independent tester found. If an agent starts once while its `templates` folder is moved aside, the note with no digest erases the digest of the latest bytes.
The true file is then refused after a restore of etcd, and kept. We tried keeping the digest (4ddcb9f), and undid that. Such a start frees the name, so another host may give it later bytes, and another tester then had the older file take it back.
Wrong bytes are worse than a refused file, so this stays open, and `test_and_if_its_agent_has_once_started_without_the_file` shows it.

The record that a host keeps while its disk cannot be written has a cost in a mixed fleet. An agent of 411e67d believes any live host's record, so it then deletes the last copy without `--force`. Later releases ask the holder.

## What no rule can tell

Without a mark that the folder knows, an old etcd looks just like an old folder, so the file is kept and refused. That is so if an earlier release wrote the record in the snapshot,
and the host was the only holder. The test is `test_a_template_gets_its_name_back_from_a_record_of_an_earlier_release`, which is expected to fail.

If the record has a mark, the refusal is final however many hosts held the name. That hits a true file if an earlier release gave the host the newer bytes, if the agent ended before it could write its note,
if the folder was lost and the host had recorded the name again between the snapshot and that loss, or if it has recorded the name 500 times since.
With two holders such a file used to get its name back, but so did the stale files of two old folders, and a VM that is made from wrong bytes is worse than a file that is set aside.
The test is `test_and_if_its_host_has_no_note_of_the_newer_bytes`, which is expected to fail.

A file that wins is as good as a snapshot that was taken when the host last recorded it, and no better. If the name got yet other bytes after that, because the folder is old too or its host had been deleted, the restored etcd does not know of them.
New VMs then get the bytes that had been replaced, and another host's file of the latest ones is kept and refused. To the first host all this looks just like a restore after which its file is the latest, and it cannot ask a host that has yet to start.
The test is `test_a_file_that_wins_over_a_restored_record_has_the_latest_bytes`, which is expected to fail.
