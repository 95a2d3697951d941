# Pruning deleted the last copy of a template that a new VM mapped

**How it showed.** An independent tester of the operator's tools ran `template prune --force` during a `vm create`. Both succeeded. The VM mapped the template, and the template's only file was gone.

**Cause.** The command line decided from a survey, which leaves out a VM that is being made, and which is out of date by the time of the deletion. The agent deleted without looking.

**Fix.** Pruning asks for a deletion `only_if_unused`, and the agent decides. It refuses while anything maps one of the template's frames, or a creation from it is under way.
A creation that comes during the deletion waits for it, and then fetches the template or fails.

**Test.** `test_pruning_by_force_keeps_what_a_vm_in_the_making_maps`.

**Cost.** The request has a new field, which an agent of an earlier release ignores. A pruning that meets such a VM exits with code 1.
