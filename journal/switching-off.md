# Who says that a host may be switched off

**The problem.** There were three answers. The drain combined four calls to the agent, and fell back on the registry, the host's published figures and a thread that had read its
templates during the drain. The roll counted VMs, and the example looked at the migration's state. Each new kind of thing that a host can keep had to be added to all of them,
and a check of f4877fe found two that had missed copies in quarantine.

**The options.**

- Add the quarantine to the fallback. That mends the one case, but it is the fallback's fourth patch, and the registry can be older than the host after any restore. It was not built.
- Add the answer to `CheckHost`. That call walks every page table and is open to viewers, while this answer reads and mends files. It was not built.
- One new call, `CheckEmpty` (`agent/daemon/emptiness.cc`), with no fallback. This was chosen, and `file_watch` and the fallback were deleted.

Callers may only be stricter than the agent. The drain also names migrations that the registry has opened towards the host, and the roll wants every template on disk before a hook.
The cordon stays the caller's care, so that a healthy agent answers without the registry.

**The cost.** A drain whose source dies just after the commit, or whose disk hangs, now exits with code 5, where it often gave a true 0. It first gives the agent five seconds to come back.
A roll has each host read its templates twice, after the drain and just before the hook, where it did once. Neither time was measured.
