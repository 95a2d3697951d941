# An undo took a template that was not its to take

An independent check of 411e67d reported it.

Cases: `fleet:failed_fetch_takes_the_last_copy_with_it` and `fleet:failed_vm_create_undoes_a_template_create`.

**How it showed.** A fetch whose answer from etcd was late deleted its file, after a prune had counted on it. A `vm create` that failed deleted a copy that `template create` had confirmed meanwhile.

**Cause.** An undo asked neither whether the copy had become the last, nor who had made it. The undo of `scenario apply` forced its deletions.

**Fix.** A host does not vouch for a copy that it may yet undo. The undo of a fetch is an ordinary deletion, which spares the last copy, and it applies only to a copy that this fetch alone made.
`scenario apply` forces the deletion only of templates that the fleet did not have before it.

**Tests.** `LastCopy.AFetchThatFailsKeepsItsFileIfNoOtherHostVouches` and `LastCopy.AFetchIsUndoneOnlyIfNobodyElseGaveTheHostThatTemplate` in the simulator, and
`test_a_scenario_that_fails_leaves_a_copy_of_what_the_fleet_had` in `tests/cluster/test_last_copy.py`.

**Cost.** A command that fails may leave a copy behind, if no other host vouches for one.

**Check.** An independent check read the fix for a way to lose a last copy or to misuse a name, and found none. It also ran these cases.
