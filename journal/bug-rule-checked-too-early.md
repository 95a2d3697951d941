# A rule was checked, and acted on later

**How it showed.** `fleet:drain_moves_a_new_vm_before_its_label`, `fleet:drain_moves_a_vm_that_must_stay` and `fleet:stopped_command_brings_vms_together`.

**Cause.** A migration read the rules before it waited for its turn, and had no turn at its source. A new VM was there before its labels. No command noticed that it had lost its turn.

**Fix.** If there are rules, a migration takes its source's turn too, reads the rules under its turns, and makes sure of those just before it starts. `vm create` takes the turn for a VM that any rule selects, and makes it paused. If it has lost the turn by the time that the VM is labelled, it looks again, and deletes the VM, which has never served, if a rule is broken.

**Test.** `tests/cluster/test_command_races.py`.

**Cost.** With rules, a migration makes a few more requests, and may wait for a `vm create` on its source. A `vm create` that is killed before it has labelled such a VM leaves it paused. Agents still know nothing of rules, so a command that is stopped between its last look and its call is not caught.
