# A failed `scenario apply` deleted a template that another command had confirmed

An independent tester of the clients found it.

**How it showed.** Of two runs of one scenario at once, the one that failed deleted the templates of the one that succeeded. A `template create` beside a failing scenario lost its only copy in the same way.

**The cause.** The command decided at its start which templates would be its own, and later deleted those by force.

**The fix.** It follows [the rule for a failed `template copy`](bug-failed-copy-kept-copies.md). Its requests carry a random id, and the agent takes a copy back only if that very request has made it and nobody else may count on it.
The last copy goes only if the scenario brought the template into the fleet, and the host has not vouched for it to a host that was deleting its own.

**The tests** are `test_and_a_template_on_which_another_command_has_counted` and `test_a_failed_scenario_takes_back_all_that_is_its_own`.

**The cost.** The API has three new fields. A failed scenario leaves its template on a host that has shown it meanwhile, even to `template list`, or whose agent has restarted or is of an earlier release. The error says so.

**What the fix broke at first.** An independent tester of it found that a template stayed if an older VM still mapped its frames, and that the error named only the first template that stayed.
The undo now goes only by who has asked for the template since, and the error names them all. `test_one_that_fails_takes_back_a_template_whose_frames_an_older_vm_maps` fails without the first.
