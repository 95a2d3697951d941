# `--expect-restart` took the agent's restart for the host's

**How it showed.** `fleet:upgrade_is_taken_for_the_reboot`. The roll sent VMs to a host whose reboot had yet to begin.

**Cause.** Any agent that was newer than the drain counted, and a hook that upgrades the package makes one.

**Fix.** An agent tells how long its process and its machine have run. The host is back if the agent started after the hook's end, or the machine after the hook's start.

**Test.** `test_an_agent_that_the_hook_has_restarted_is_not_taken_for_the_reboot`. No test boots a machine.

**Cost.** A hook that only restarts the agent, and waits for that, must not be given `--expect-restart`: its host would fail at `--return-timeout`. An agent of 411e67d tells no ages, and is judged as before. An agent that restarts between the hook's end and the reboot is still taken for the reboot.
