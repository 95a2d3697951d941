# A roll had its own, weaker copy of the drain

**Found by** an independent check of rolls. [a-roll-knows-its-migrations.md](a-roll-knows-its-migrations.md) has the design and its cost. The tests are in `test_roll_drains.py`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `fleet cancel` exited with 0 while the source stood still, and the drain then committed. | Silence ended the wait, and a cancel dropped the step's error. | The command reports each of the roll's migrations, and exits with 5 while one has not ended. Run again, it asks again. | `test_a_cancel_is_unsettled_while_the_source_stands_still`, `test_a_cancel_aborts_the_drain_of_a_dead_runner_and_says_so` |
| It aborted an operator's own migration. | It cancelled all that were open. | It cancels those whose ids the roll has stored. | `test_a_cancel_leaves_the_migration_of_an_operator_alone` |
| A host was `draining` for ever after its destination had died. | The roll's watch had no limit. | It has the command's. | `test_a_roll_says_that_its_drain_is_unconfirmed_and_gives_up_in_time` |
| So was an empty host beside a quarantine. | The roll waited for records to close, and not for migrations to end. | It follows each to its end, within the same limits, and then asks the agent. | `test_a_roll_ends_beside_a_quarantine` |
| A drain that had lost VMs could be retried, and the next attempt would find an empty host. This was read in the code. | Every failure was retried. | A loss or a quarantine fails the host at once. | `RollTest.DoesNotRetryADrainThatHasLostVms` |
| After our first fix, a retry failed with "VMs are missing" though an operator had revived them all. | The roll now judged its earlier migration again, and counted revived copies as missing. | It does not count them. | `test_its_vms_are_not_called_missing_once_they_are_revived` |
| A serviced host stayed cordoned in the operator's name. | The source set a cordon for the roll's drain, after the roll had lifted its own. | A roll's request says that the host is cordoned, and the source sets none. | `test_the_drain_of_a_roll_orders_no_cordon_that_could_come_late` |
