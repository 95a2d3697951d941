# `--expect-restart` took the agent's restart for the host's

**How it showed.** `fleet:upgrade_is_taken_for_the_reboot`. The roll sent VMs to a host whose reboot had yet to begin.

**Cause.** Any agent that was newer than the drain counted, and a hook that upgrades the package makes one.

**Fix.** An agent tells how long its machine and its host have been up (`agent/daemon/uptime.h`), and the roll holds that against the start of the hook. Under systemd only a boot counts.
An agent that is run by other means also counts the death of its forerunner, because that is all there is to a loss of power where hosts share a kernel. It never counts an orderly stop, which it knows from a note in the state folder.
After a death during the hook, the roll waits until ten seconds after the hook's end.

**Check.** The first fix counted any agent that had started after the hook's end, and no other. An independent check ran it, and broke it in two ways. An upgrade just after the hook's end, or in a roll without a hook,
was still taken for the reboot. And a host that shares its kernel and lost power during its hook never counted as back, which had cost two tests of `test_templates.py` their `--expect-restart`. Both are mended, and those tests have the flag again.

**Test.** `test_an_agent_that_the_hook_has_restarted_is_not_taken_for_the_reboot` and `tests/cluster/test_expected_restarts.py`. No test boots a machine, or runs systemd: one sets the variable by which an agent knows it.

**Cost.** A hook that only restarts the agent must not be given `--expect-restart`: its host would fail at `--return-timeout`. An agent of 411e67d tells no ages, and is judged as before. The state folder has one more small file.

**Still open.** Without systemd, an agent that is killed or crashes before a reboot that is still to come is taken for that reboot, and the roll may then send VMs to the host. The first fix did not count such a death during the hook,
and this one does if no reboot has begun ten seconds after the hook. An empty host has no other process, so nothing tells that death from a loss of power. `test_without_systemd_a_crash_is_not_taken_for_the_reboot` is expected to fail.
