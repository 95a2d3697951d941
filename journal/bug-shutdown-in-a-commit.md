# A shutdown lost a VM whose commit no member settled

**How it showed.** `test_a_shutdown_saves_a_vm_whose_commit_no_member_settles` was expected to fail. A site that loses its power during a drain may well lose its members first.

**Cause.** A save takes only what no migration has, and a migration that has given leave waits for the registry without limit. A source then ended with its copy unsaved. So did a destination whose commit had yet to win, and any other waited until its power went.
With `--commit each`, the source's VMs that had never left stayed busy, and were lost too.

| option | verdict |
| --- | --- |
| To put the copy in quarantine from outside | Tried first. The loan went on over the link, and the source crashed as it applied a checkpoint to the guest that the file had replaced. |
| To tell the protocol that the registry has forgotten the migration | Not built. A destination then says its last word, and the source runs the VM, though the commit may have won. |
| A state in the file for a copy that is in doubt, which resumes if the registry gives it to this host | Not built. It would spare the operator a revival, but the file may be from an old disk (P13), so it needs a second rule for resuming once. |
| An event, `GoingDown`, at which either end puts its copies with leave in quarantine and says no last word | Chosen. The source's rule is the one that it had for a forgotten migration. The other host sees what it would see of an agent that died, and the save has no new case. |

The event comes after the host's other VMs are saved, so the registry has had that time too.

**Tests.** That test, with each host alone and both, before the commit and before the list, and another for a destination whose agent has restarted. Two more let the other host stay up: it runs the VM once the registry is back, and its word frees the saved copy.
Nine such cases passed 20 times each, at a load of 100 to 480. `WhenItsHostGoesDown` has the rules.
Four then passed 80 times of 80, eight at once on two busy cores, and with the source held back from `reclaiming` 79 times of 80, ten at once.
In the other run the destination was too starved to greet for 10 s, so the drain was refused before the test's staging began.

A tenth case, at the fault point `confirmed`, was a wrong guess. The destination has the registry's answer by then, so the move commits and the VM is saved as its own.

`test_a_takeover_that_waits_for_the_registry_does_not_cost_the_other_vms` expected the agent to wait on, and killed it. `test_a_source_takes_back_what_a_destination_has_saved_beside_its_own_vms` replaces it, and asks for the fate of both VMs. A second reader found it [as strict](restaged-tests.md).

**Cost.** If both hosts go down, the VM needs `vm revive`. So it does if the destination's list is in the registry, even though the source stays up. Before, that destination would have taken it over if its power had lasted.

**Left.** A copy with a disk is not saved in quarantine, so a migration that has only such copies waits as before. The simulator and the exhaustive exploration do not send the new event.
No test has `--commit each`, a source whose agent has restarted, or a list whose answer is lost, so what is said of those comes from reading.
