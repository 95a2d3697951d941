# An agent on another port gave up if etcd elected a leader

**How it showed.** An independent check rolled 100 hosts while it killed agents and etcd's leader. Four agents that were restarted on another port exited with `already has an agent`, and one of them left 20 VMs without an agent.

**Cause.** A new agent waited 7 s for the lease of the last one, which lasts 5 s. But each new leader of etcd renews every lease.

**Fix.** If the last agent's address is this machine's and nobody listens there, the new one waits for as long as the lease lasts. It serves its VMs meanwhile.

**Test.** `test_an_agent_on_another_port_outwaits_a_lease_that_etcd_has_prolonged`, which failed before the fix. It is now in `test_last_agent.py`.

**Cost.** None. An agent that has also moved to another machine's address still waits only 7 s.
