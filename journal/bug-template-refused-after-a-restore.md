# After a restore, the only copy of a template was set aside

**How it showed.** An independent tester of the operator's tools replaced a template under its name, and restored an older snapshot of etcd. If the host with the new bytes was restarted first, it renamed its file to `NAME~refused` for good.
`host delete` then gave that file up without `--force`.

**Cause.** The agent believed another host's record in etcd, which was as old as its own, and never looked again. `host delete` counted only the templates that etcd records.

**Fix.** A refusal on the strength of another host's record is a dispute, which an empty file `NAME~disputed` remembers. The agent asks the recorded holders every two seconds.
If one has the other bytes, the refusal is final. If the name comes free first, the file gets it back. `host delete` counts the refused files in the host's published figures.

**Tests.** `test_a_template_gets_its_name_back_from_a_holder_that_has_no_copy` and `test_a_host_is_not_deleted_with_the_only_file_of_a_refused_template`.

**Cost.** The state folder has a new kind of file, which earlier releases ignore. An old file can get its name back if the newer template is deleted before any of its holders has answered, as it would if its host came back after that deletion.

## A host's own old record set its file aside

**How it showed.** A host that has no VM, or has rebooted, has its templates only on disk when its agent starts. If the only record of the name was then its own, and differed from its file, the file stayed refused until an operator renamed it.

**Cause.** The agent could not tell an old etcd from an old folder.

**Fix.** A file's label notes a revision of etcd at which the name stood for no other bytes, and a copy inherits that. If the host's own record has not been written since, the record is the older one, and is dropped.
Another host's record leads to a dispute, as before.

**Tests.** `test_a_template_gets_its_name_back_from_its_own_hosts_record` and the one that follows it. `test_a_second_refusal_under_one_name_keeps_the_first_file` came by its two refusals through this defect, and now puts old files back instead.

**Cost.** The label has a new field, which earlier releases ignore. A file that one of those wrote is refused as before. If etcd's revisions have gone back, and a folder from before that is put back later, its file can take the name from a newer template that no other host holds.
