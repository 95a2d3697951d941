# A record in etcd counted as a copy of a template

An independent check of 411e67d reported it.

Cases: `fleet:prune_counts_a_host_that_does_not_answer`, `restarts:host_with_an_old_disk_vouches_for_a_template` and `restarts:copy_that_is_only_in_memory_counts_as_another`.

**How it showed.** The last real copy of a template was deleted without `--force`. The other holder had just died, was starting with an old disk, or had the template only in memory.

**Cause.** Any holder that had a record and a lease in etcd counted. `host delete` had the same flaw. `template copy` exited with 0 for a copy that was only in memory, and `template prune --force`
deleted the last copy of a template that VMs mapped on another host.

**Fix.** A copy counts only if its host has just read the file and found it sound. An agent asks the other holder through the data port, and a command asks with the new call `CheckTemplates`.
The write to etcd still depends on that holder's record, so of two that delete at once one is refused.

**Tests.** The first five tests of `tests/cluster/test_last_copy.py`, `test_not_even_force_prunes_the_last_copy_of_what_vms_map_elsewhere` in `tests/cluster/test_template_copies.py`, and `TemplatesTest.ACopyCountsOnlyIfItsHostVouchesAndStillHoldsIt`.

**Cost.** Each deletion has another host read its whole file, unless the template is generated, and waits three seconds for each holder that is silent. The request for a template and its reply have new fields, which an older agent ignores.
So during an upgrade a new agent does not count an older one's copy, and an older agent deletes by the old rule. A command takes an older agent at its word.

**Check.** An independent check read the fix for a way to count a copy that is not there, and found none. It also ran the first case.
