# A stopped agent dropped a template that it could have saved

**Who found it.** An independent check of the operator's tools.

**How it showed.** A host had a last copy in memory alone, and its drain said so. The operator mended the state folder and restarted the agent, which exited with 0. The template was gone.

**The cause.** On a host with no VM, nothing but the agent holds the memory. It waited only for VMs, and its repair of files rests for a minute after a failure.

**The fix.** `await_saved_templates` in `src/agent/daemon/emptiness.h` tries the write again, and waits by the drain's own rule for a last copy. The API serves meanwhile, and the log names the three ways out. Only other threads touch the disk, so one that hangs delays a stop by a second unless a last copy depends on it.

An independent check then found that the waiting host still took VMs, whose arrival ended the wait, so that a shutdown took both. It now admits none once it is told to stop, and calls off those on their way. It is still listed as `ready`, so a drain can choose it and be refused.

**What it cost.** A stop can wait without limit, as it does for a VM. SIGKILL still ends it. It does not wait while a VM keeps the memory, since that would hold up upgrades and save nothing.

**The tests.** `test_unsaved_templates.py`.
