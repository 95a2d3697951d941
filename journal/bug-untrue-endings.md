# Reports of a migration's end were untrue, or were taken back

An independent check of 411e67d reported it.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `commit:committed_though_no_vm_moved` | A VM that was deleted before the destination's word counted as moved. | It does not, and the migration aborts. | `Words.AMigrationWhoseVmsAreAllDeletedBeforeAnyWordIsAborted` |
| `commit:committed_vms_names_a_vm_that_the_destination_lacks` | A report from etcd dropped the warning and kept the VM. `quarantined_vms` was never looked at again. | Such a VM is left out, and a copy that is revived or discarded passes to `resolved_vms`. | `ClientTest.DoesNotCallAVmCommittedThatTheDestinationsWordLeftOut`, `Words.ACopyThatAnOperatorHasDealtWithIsNotSaidToBeInQuarantine` |
| `endings:unknown_figures_are_given_as_zero` | Only the agent that drove a migration has its figures. | Any other status names them in `unknown_figures`, and JSON leaves them out. | `test_a_restarted_source_claims_no_figure_that_it_does_not_know` |
| A final status was taken back (seed 2091 of an independent check). | A source that came back was believed over an end that etcd had already shown. An end with copies in quarantine was not in etcd at all. | etcd's end stands, after a wait for the source to catch up. An end with a quarantine is recorded. | `ClientTest.AnEndIsNotTakenBackByASourceThatHasYetToLearnOfIt`, `Words.ANewAgentKeepsToTheEndThatTheLastOneReported` |
| A `lost` VM was `unknown` again while its host was down (seed 2129). | Only the host's own answer said so. | An agent that denies a VM notes that in etcd first. | `test_a_lost_vm_stays_lost_while_its_host_is_down` |
| After a source had reported `aborted` and its agent was stopped, the list said `admitting` for 2 s (seed 720001). | The agent left before the end was in etcd. | It waits up to 3 s for that. An agent that is killed in that instant, or has no etcd, still leaves the gap. | `test_a_source_that_is_stopped_records_the_end_that_it_has_reported` |
| `migration cancel` exited with 0 when some VMs had moved. | It went by the state alone. | It exits with 1. | `test_a_second_drain_finishes_one_that_stopped[cancel]` |

**Cost.** There are two new fields in a status and two new kinds of key, which need no new permission. Scripts must allow for figures that are absent.
`migration show` can take up to 15 s longer while a source lags behind etcd, or 3 s if that is in doubt, and an agent that denies a VM up to 250 ms, after which it answers without having noted it.
`shared_frames_sent`, `shared_frames_resent`, `private_pages_sent`, `faults` and `fault_requests` stay in JSON when the other figures are unknown, as lower bounds.
Three of them were left out at first, which broke the scripts of an independent check.
The same check once saw a drain that had aborted after 36 s report 2.0 s, and had no case for it. A command whose source fell silent used to give the last time that it had heard, which would explain it.
`seconds` is now among the unknown figures then (`ClientTest.LearnsTheOutcomeFromTheRegistryWhenTheSourceDies`).

A VM in quarantine after a cancel is still among `committed_vms`, as the guide says.

An independent check read the fixes, looking for a VM that is remembered as `lost` while a copy lives, and found none. Another ran its own trials, which showed the row on a stopped agent.
