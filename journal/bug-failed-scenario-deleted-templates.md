# A failed `scenario apply` deleted a template that another command had confirmed

An independent tester of the clients found it.

**How it showed.** Of two runs of one scenario at once, the one that failed deleted the templates of the one that succeeded. A `template create` beside a failing scenario lost its only copy in the same way.

**The cause.** The command decided at its start which templates would be its own, and later deleted those by force.

**The fix.** It follows [the rule for a failed `template copy`](bug-failed-copy-kept-copies.md). Its requests carry a random id, and the agent takes a copy back only if that very request has made it and nobody else may count on it.
The last copy goes only if the scenario brought the template into the fleet, and the host has not vouched for it to a host that was deleting its own.

**The tests** are `test_and_a_template_on_which_another_command_has_counted` and `test_a_failed_scenario_takes_back_all_that_is_its_own`.

**The cost.** The API has three new fields. A failed scenario leaves its template on a host that has confirmed it to another command meanwhile, or whose agent has restarted or is of an earlier release. The error says so.

**What the fix broke at first.** An independent tester of it found that a template stayed if an older VM still mapped its frames, and that the error named only the first template that stayed.
The undo now goes only by who has asked for the template since, and the error names them all. `test_one_that_fails_takes_back_a_template_whose_frames_an_older_vm_maps` fails without the first.

## A listing kept the copies

**How it showed.** An independent tester ran `host list` beside a scenario that failed, and its templates stayed. An error should change nothing.

**The cause.** The agent took every `GetHost` for a caller who counts on the copies that it shows.

**The fix.** A listing confirms nothing. Every command that gives something up because of a copy already has its host read the file, through `CheckTemplates` or another host's request to vouch, and those still keep it.
`CheckTemplates` now also waits for an undo that is under way, and does not name a copy that this has taken.

**The tests** are `test_a_scenario_that_fails_leaves_no_template_though_somebody_has_looked` and `test_but_not_what_another_has_only_shown`.
The second replaces a case that demanded the defect, by having `host show` keep a copy. In its place a dry run of a prune confirms the copy, which must then stay.

**The cost.** A listing can show a copy that is then taken back, as the published figures always could. A command line from before `CheckTemplates` confirms nothing by looking.
