# A drain called a host empty while VMs were on their way to it

An independent check of 411e67d reported it.

**How it showed.** `fleet:drain_says_empty_while_vms_are_on_their_way`.

**Cause.** The command passed over an inbound migration whose source had no lease, though that source was only standing still, and had been let in before the cordon. If etcd could not be read, it took that for no inbound migration.

**Fix.** Every open migration to the host that has no outcome counts. If etcd cannot be read, the host's agent is asked for those that have reached it.

**Test.** `test_a_host_is_not_empty_while_a_silent_source_may_yet_send_to_it`.

**Cost.** A drain exits with code 1 for as long as a dead source's migration to that host is open. The agent's `CheckHost` has a new field, which an agent of 411e67d leaves empty.

**Check.** An independent check read the drain's last look and ran the case, and found no way for a VM to arrive after it.
