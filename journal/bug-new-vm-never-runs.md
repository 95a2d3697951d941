# A VM whose agent died as it was made never ran

An independent check of 411e67d reported it.

**How it showed.** `restarts:vm_whose_agent_died_as_it_was_made_never_runs`. The next agent called the VM `running`, and it answered nobody.

**The cause.** A guest is marked resident, and only then told to enter service. An adopting agent did not repeat the second step.

**The fix.** It does now, for every resident. `--paused` is noted before the mark, so a VM that was to start paused cannot run by the same accident.

**Test.** `Adoption.AVmThatHadYetToEnterServiceDoesSo`.

**What it cost.** Nothing.

**An independent check** only read the fix, and found no hole.
