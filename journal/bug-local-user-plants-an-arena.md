# A local user could give a root agent its arena

An independent check of 411e67d reported it.

**How it showed.** `security:local_user_gives_an_agent_its_memory`. A set-user-ID program with a guest's command line was adopted, and what clients wrote went to the other user's file.

**The cause.** The agent went by the owner of `/proc/PID`, which is not the user who started the process.

**The fix.** A process is a guest only if its real and its effective user are the agent's, and that user owns its region and its ledger. Any other pretender is ignored.

**Test.** `test_a_local_user_cannot_pass_a_process_off_as_a_vm`.

**What it cost.** Nothing.

**An independent check** only read the fix, and found no hole.
