# `--expect-restart` took the agent's restart for the host's

An independent check of 411e67d reported it.

**How it showed.** `fleet:upgrade_is_taken_for_the_reboot`. The roll sent VMs to a host whose reboot had yet to begin.

**Cause.** Any agent that was newer than the drain counted, and a hook that upgrades the package makes one.

**Fix.** An agent tells how long its machine and its host have been up (`agent/daemon/uptime.h`), and the roll holds that against the start of the hook. Under systemd only a boot counts.
An agent that is run by other means also counts the death of its forerunner, because that is all there is to a loss of power where hosts share a kernel. It never counts an orderly stop, which it knows from a note in the state folder.
After a death during the hook, the roll waits until ten seconds after the hook's end.

**Check.** The first fix counted any agent that had started after the hook's end, and no other. An independent check ran it, and broke it in two ways. An upgrade just after the hook's end, or in a roll without a hook,
was still taken for the reboot. And a host that shares its kernel and lost power during its hook never counted as back, which had cost two tests of `test_templates.py` their `--expect-restart`. Both are mended, and those tests have the flag again.

**Test.** `test_an_agent_that_the_hook_has_restarted_is_not_taken_for_the_reboot` and `tests/cluster/test_expected_restarts.py`. No test boots a machine, or runs systemd: one sets the variable by which an agent knows it.

**Cost.** A hook that only restarts the agent must not be given `--expect-restart`: its host would fail at `--return-timeout`. An agent of 411e67d tells no ages, and is judged as before. The state folder has one more small file.

## A crash was taken for the reboot

We knew of this, as what the first fix had left open.

**How it showed.** Without systemd, an agent that was killed before a reboot that was still to come was taken for that reboot, during the hook or after it.

**Cause.** An empty host has no other process, so nothing told that death from a loss of power.

**Fix.** Before the hook the roll calls `ExpectRestart`, and the agent starts a *sentinel*, a process that only sleeps. A new agent that finds it alive knows that the host has not restarted, and replaces it with its own.
The roll repeats the call while it waits, and ends the sentinel when it has decided. An agent under systemd needs none.

**Tests.** `test_without_systemd_a_crash_is_not_taken_for_the_reboot` and `test_nor_are_crashes_during_the_hook`, which fail at dea13de, and `test_a_loss_of_power_after_a_crash_is_the_reboot`.

**Cost.** The API has one more call. A test that stands in for a reboot must kill the agent's process group, and not the agent alone. The sentinel of a roll that was cancelled, or whose hook failed, stays for a day.
No agent from before 822a03a starts one, be it of dea13de or of 411e67d. So if the hook upgrades such an agent, a crash of the new agent before the hook's end is judged as before.
