# After a restore, the only copy of a template was set aside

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

## What no rule can tell

Without a mark that the folder knows, an old etcd looks just like an old folder, so the file is kept and refused as before. That is so if an earlier release wrote the record in the snapshot,
if the folder has been lost or could not be written since, or if the host has recorded the name 500 times since. The test is `test_a_template_gets_its_name_back_from_a_record_of_an_earlier_release`, which is expected to fail.

A file that wins is as good as a snapshot that was taken when the host last recorded it, and no better. If the name got yet other bytes after that, because the folder is old too or its host had been deleted, the restored etcd does not know of them.
Another host's file of those bytes is then kept and refused.
