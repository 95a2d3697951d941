# A second reading of the tests that were restaged

A test whose staging races may be replaced, but only by one that is as strict. An AI model that had written none of these changes read each
beside the test that it replaced. Its verdicts are model-labelled, and come from reading unless a row says otherwise.

| test | what changed | verdict |
| --- | --- | --- |
| `test_a_takeover_that_waits_for_the_registry_does_not_cost_the_other_vms` | It is `test_a_source_takes_back_what_a_destination_has_saved_beside_its_own_vms` now, since a shutdown [no longer waits](bug-shutdown-in-a-commit.md). | Stricter. The host's own VM must still be saved and resume. The agent must now end by itself, and the moving VM must run too. `tests/sim/stopping_test.cc` holds an agent that is only stopped to its wait. |
| `test_refusal_sweep.py`, dbefce26 | The tracer leaves after 30 s if it has refused fewer than five calls. | A little looser, and only for a command that has taken 30 s. A slower round of refusals would now pass, and the remaining chores meet no refusal. The limit of 60 s and the assertions stand. |
| `assert_no_leaks` and `store_bytes`, 94b5b3ea | They wait for each agent's answer, and take the templates from it. | As strict. Every frame must still go back. |
