# Signals that were not meant for the VMs killed them

An independent check of 411e67d reported it.

**How it showed.** `restarts:ctrl_c_on_the_agent_kills_its_vms`, `guests:closing_the_terminal_kills_every_vm` and `guests:ending_the_forwarder_kills_every_adopted_vm`.

**The cause.** Guests are in their agent's process group, and took the terminal's signals. The forwarder took the death of its one process in that group, by any signal, for the death of the host.

**The fix.** Guests ignore the terminal's signals, and the forwarder ignores every signal that it can. It has two processes in the group, and kills the adopted guests only if both are killed within 100 ms
and the agent is dead or dying. `SIGTERM` still ends a guest that gets it, but is no longer forwarded. A guest that 411e67d started takes the signals of its first terminal until it is moved.

**Tests.** `tests/cluster/test_signals.py`.

**What it cost.** One more small process on a host that has adopted VMs.

**An independent check** only read the fix, and found no hole.
