# A host without etcd kept its second copy running

**Who found it.** An independent check of the commit, for an agent of 0.1.0 that had restarted. The registry then removed the comparison between hosts, so it held for every agent.

**How it showed.** A VM was revived by force past a host that was cut off. When the two hosts' link came back, but not that host's way to etcd, both copies went on acknowledging writes.

**The cause.** Only the registry could have a copy stopped.

**The fix.** `src/agent/daemon/rivals.h`. A host's memo keeps the addresses of 32 hosts: those of its last migrations, and its neighbours by name. While it lacks the registry, from the moment that its agent has adopted its VMs, it asks those and their peers every 3 s.
A host that runs a revived VM calls its own peers too, since the VM may have come to a host that the other never knew.

| other options | why not |
| --- | --- |
| Bring back the trails, secrets and second port of 0.1.0. | They defended against forged records, which the registry has made impossible, and were three times the code. |
| Stop every copy after some time without the registry. | An outage of etcd would then stop the fleet. |
| Let the later epoch always win. | The registry can overrule a later epoch, and both copies would stop. A host that lies could also stop another's VM at any time. |

**What it cost.** A host without the registry makes up to 64 connections every 3 s, and one that runs a revived VM up to 32. A host that has been offered a VM can have it stopped, though not ended, on a host that lacks the registry.

**What is left.** Two hosts do not compare if neither remembers the other, and no host that they can reach links them.

**The tests.** `test_rivals.py`.
