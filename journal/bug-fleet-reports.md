# Commands of the fleet that did or said the wrong thing

These were listed as limits, and were found by reading. The cluster tests are in `test_fleet_commands.py`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `template prune --force` deleted the last copy of a template that VMs mapped on a host that was down. | It left out hosts that did not answer, and in a fleet of over 64 went by published figures. | It asks every host, and keeps all last copies if one that has VMs is silent. | `test_not_even_force_prunes_a_last_copy_that_a_silent_hosts_vms_may_map` |
| A roll whose refill had failed ended as `done`, with exit code 0, and could not be made to refill. | The refill's result was only a note. | The roll is `incomplete`, and `fleet resume` tries the refill again. | `test_a_roll_whose_refill_fails_is_not_done`, `RollTest.IsNotOverWhileARefillWaitsForTheOperator` |
| `fleet roll --dry-run` planned a new roll where the command would take one over. | It never looked at the stored one. | It plans the rest of that roll. It also says if another roll holds the sites. | `test_a_dry_run_plans_the_roll_that_the_command_would_take_over` |
| `template prune` with a mistyped selector exited with 0. | Nothing checked it. | It is an error, as for `fleet roll`. | `test_pruning_by_a_selector_that_matches_nothing_is_an_error` |

**Cost.** A forced pruning that would delete a last copy has every host survey its VMs. A roll's record has a new field.

The runner's refusal of a hook on a host that it did not drain had no test. It is `Runner.RunsNoHookOnAHostThatItDidNotDrain`.
