# `host delete` and `template delete` together removed a last copy

**How it showed.** An independent check of the one-write deletion held `host delete a` up before its write, and deleted the other copy meanwhile. Both commands exited with 0. Release 0.1.0 refuses.

**The cause.** The one write had lost the condition on the other holder.

**The fix.** Without `--force`, the write is void if a host that vouched for a copy has since dropped a template or been deleted.

**The test.** `test_a_deletion_fails_if_its_hosts_copy_has_become_the_last` fails without it.

**What it cost.** The deletion also fails if a VM leaves that host, or its agent restarts, in the moment between the look and the write. It can be run again.
