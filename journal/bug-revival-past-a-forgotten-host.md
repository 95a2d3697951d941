# `vm revive` ran a VM twice after etcd had lost all of its data

**How it showed.** A source's agent died in mid-commit, the destination ran the VMs, and etcd lost everything. The source's agent was restarted first, and put its copies in quarantine.
`vm revive` without `--force` succeeded, and the VM answered on both hosts. An independent check found that with real processes.

**Cause.** The command asks every host that etcd lists, and etcd lists a host only once its agent has been restarted.

**Fix.** The command tells the agent which hosts it has asked, and which have been deleted. The agent refuses unless the other end of the copy's migration is among them. `--force` still passes over it.

**Test.** `test_a_copy_is_not_revived_past_a_host_that_etcd_has_forgotten`, which failed before the fix.

**Cost.** The request has one more field, which 411e67d neither sends nor reads. A copy that 411e67d left does not know its peer, and is revived as before.

**What is left.** If the VM has moved on to a third host, and etcd has forgotten that host too, nothing on the first host can know of it. So the guide still says to wait until all agents are back.
`test_a_copy_is_not_revived_past_a_third_host_that_etcd_has_forgotten` does not wait, and is expected to fail.
