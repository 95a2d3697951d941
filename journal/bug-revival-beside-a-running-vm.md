# `vm revive` ran a copy although another host ran the VM

**How it showed.** An independent tester gave `vm revive x --host b` just before `b` put its stale copy in quarantine, while a third host was slow to answer. The command succeeded, though `a` had answered that it ran `x`.
Both acknowledged writes for a moment, and then the live VM went into quarantine. It came with 2752745.

**Cause.** If the chosen copy was not in quarantine, the command disregarded the other hosts' answers and left the refusal to the agent. But it had looked at that copy before it asked them.

**Fix.** The command itself refuses a copy that is not in quarantine when it looks.

**Test.** `ClientTest.ACopyThatGoesIntoQuarantineDuringItsRevivalIsNotRun`.

**Cost.** None.
