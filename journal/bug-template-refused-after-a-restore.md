# After a restore, the only copy of a template was set aside

**How it showed.** An independent tester of the operator's tools replaced a template under its name, and restored an older snapshot of etcd. If the host with the new bytes was restarted first, it renamed its file to `NAME~refused` for good.
`host delete` then gave that file up without `--force`.

**Cause.** The agent believed another host's record in etcd, which was as old as its own, and never looked again. `host delete` counted only the templates that etcd records.

**Fix.** A refusal on the strength of another host's record is a dispute, which an empty file `NAME~disputed` remembers. The agent asks the recorded holders every two seconds.
If one has the other bytes, the refusal is final. If the name comes free first, the file gets it back. `host delete` counts the refused files in the host's published figures.

**Tests.** `test_a_template_gets_its_name_back_from_a_holder_that_has_no_copy` and `test_a_host_is_not_deleted_with_the_only_file_of_a_refused_template`.

**Cost.** The state folder has a new kind of file, which earlier releases ignore. An old file can get its name back if the newer template is deleted before any of its holders has answered, as it would if its host came back after that deletion.

## Still open

A host that has no VM, or has rebooted, has its templates only on disk when its agent starts. If the only record of the name is then its own, and differs from its file, it cannot tell an old etcd from an old folder.
The file stays refused until an operator renames it, and is not deleted without `--force`. The tests are `test_a_template_gets_its_name_back_from_its_own_hosts_record` and the one that follows it.

**A fix that was undone.** In a9cf7a2 a file noted a revision of etcd, and won over a record that had not been written since. But revisions begin again when etcd loses its data.
An independent tester gave the name other bytes after such a loss, and then put back a folder from before it. The stale file took the name in silence, and `vm create` made VMs of the wrong bytes.
That is worse than a refusal which keeps the file and says so. `test_a_file_from_before_etcd_lost_its_data_takes_no_name_from_a_newer_template` fails with that fix, and passes without it. No release wrote that field.

**What is left to try.** Digests do not order the two either, since a name can get its earlier bytes again, and clocks can be set back. Each record would need a random mark of its own, and the folder a list of the marks that its host has withdrawn.
That changes two formats, and we have not tried it.
