# A starting agent could wait for ever for another program's process

**How it showed.** Once, while an unrelated file system of the machine was frozen, seven agents did not start within a minute, and logged nothing. We found a cause by reading the code, and have not repeated the freeze. [Another cause](bug-agent-slow-beside-a-namesake.md) has since proved likelier.

**Cause.** A starting agent read the command line of every process, to find its host's VMs. The kernel reads that from the process's memory, and waits for as long as the process is stuck with its memory locked.

**Fix.** The agent reads the command line only of a process that has `caravan` in its name, or has a ledger where a guest has it. The kernel gives both without touching the process's memory.
Every release starts its guests, forwarders and sentinels as `caravan-guest`, and its sweeper as `caravan`. None changes its name, and the kernel sets the name before the command line.
The look through `/proc` was never what shows that there is no other VM: if it missed one, the host's claim would still keep the agent from starting.

**Tests.** `test_an_agent_does_not_wait_for_the_command_line_of_another_program` covers one command line with a pipe, for that agent alone. `test_a_vm_is_found_though_a_wrapper_has_run_it_under_another_name` shows the other half of the rule.
The processes that stand in for guests in `test_adoption.py` now have a guest's name too.

**Cost.** An agent still waits for a stuck process of Caravan's own, which may be one of its VMs. If a wrapper runs Caravan's programs under names without `caravan`, the next agent finds their VMs, but no forwarder, sentinel or sweeper.
It then takes a restart that was expected for a reboot.
