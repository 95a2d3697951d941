# A rule was checked, and acted on later

An independent check of 411e67d reported it.

**How it showed.** `fleet:drain_moves_a_new_vm_before_its_label`, `fleet:drain_moves_a_vm_that_must_stay` and `fleet:stopped_command_brings_vms_together`.

**Cause.** A migration read the rules before it waited for its turn, and had no turn at its source. A new VM was there before its labels. No command noticed that it had lost its turn.

**Fix.** If there are rules, a migration takes its source's turn too, reads the rules under its turns, and makes sure of those just before it starts. `vm create` takes the turn for a VM that any rule selects, and makes it paused. If it has lost the turn by the time that the VM is labelled, it looks again, and deletes the VM, which has never served, if a rule is broken.

**Test.** `tests/cluster/test_command_races.py`.

**Cost.** With rules, a migration makes a few more requests, and may wait for a `vm create` on its source. A `vm create` that is killed before it has labelled such a VM leaves it paused.

**Check.** An independent check ran two more races, and both broke a rule. A `vm label` or `rule create` that came after a drain had read the rules was not heeded. Both now change a key that a migration's last look reads,
and wait up to five seconds for the turns that are taken. A command that stood still with its call on its way lost its turn to another, and the two brought VMs together. It now cancels that migration when it goes on, and asks again.
The tests are `test_a_drain_heeds_what_is_changed_after_it_has_read_the_rules` and `test_a_command_takes_back_a_call_that_has_outlasted_its_turn`. With rules, a migration makes two or three more requests.

**Second fix.** A command that did not go on before the migration committed still broke the rule, and so did a migration whose record was on its way while the first rule was created. The command now gives the agent *provisos*:
the leases of its turns, and the edition of the rules that it read. The write that opens the migration is conditional on them, so the migration is refused if a turn has ended or the rules have changed. The command then asks again.
Hosts may not read `placing/` or `rules/`, so the provisos are keys under `hosts/~provisos/`, which every host can read and none can write. No permission in etcd changes.

**Its tests.** `test_a_call_that_outlasts_its_turn_and_its_command_breaks_no_rule`, `test_a_rule_stops_a_migration_whose_record_is_on_its_way` and `test_a_label_that_forbids_nothing_fails_no_migration_whose_record_is_on_its_way`.

**Its cost.** `StartMigrationRequest` has a new field, which an agent of 411e67d ignores, so the command still cancels a call that has outlasted its turn. With rules, a command waits until its migration has a record,
and a `vm label` anywhere in the fleet at that moment leaves a refused migration in the list. A migration that is starting as the fleet's first rule is created is refused, even if that rule allows it.
