# A command whose answer was lost said that nothing had happened

An independent check found these with real processes. The tests are in `test_lost_answers.py`, and the three that are named here failed before the fixes.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A source froze as it was asked to drain. The command said only `keepalive watchdog timeout` and exited with 1, which means that the drain could not start, although the agent had the order. | The command told a broken connection from an agent's own error by the state of the channel, and a call hears of the break a moment before its channel does. | It gives the channel 100 ms to change. The drain exits with 5, unless it can [call the start off](bug-late-start-of-a-migration.md). | `test_it_is_unsettled_if_etcd_is_silent_too` |
| An agent froze during `vm create`. The command failed, and the VM was made when the agent went on. | Only a deletion said that a lost call may have acted. | So does each order that makes, pauses, resumes, revives or discards a VM, makes or deletes a template, or steers a migration, unless no connection was made. | `test_a_creation_whose_agent_falls_silent_says_that_it_may_be_made` |
| A host lost etcd just after it had recorded a new VM. `vm create` failed, and the VM was `lost` for good and kept its name. | The agent tried only once to take the record back. | It goes on trying until etcd answers. | `test_a_creation_whose_record_has_no_reply_leaves_no_lost_vm` |

**Cost.** An agent's report that etcd does not answer reaches the operator 100 ms later.

**What is left.** An order whose answer is lost cannot be made to change nothing, since the agent cannot know that its answer was lost. The third row had [a second half](bug-unmade-vm-was-lost.md).
