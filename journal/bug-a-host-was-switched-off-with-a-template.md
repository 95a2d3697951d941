# A host was switched off with the last copy of a template

An independent check of 411e67d reported it.

Cases: `fleet:drain_says_empty_with_a_template_only_in_memory`, `fleet:hook_reboots_a_host_whose_template_file_is_gone`, `fleet:retry_forgets_that_the_last_copy_was_lost` and `fleet:roll_counts_a_dead_hosts_copy`.

**How it showed.** A drain said that a host could be switched off, and a roll rebooted one, while a template's only file was gone or damaged. A roll that had wiped the last copy ended as done.

**Cause.** Nobody read the files. An agent noticed only a name that was missing from a folder that it could list. A retry replaced the roll's list of the host's templates with what was left, and any record in etcd counted as a copy.

**Fix.** A drain, and a roll before its hook, have the host read its files and mend them. A drain exits with 1 if a last copy is still only in memory. An agent looks at each file's first and last page every two seconds.
A roll keeps the list across retries, and across a `fleet accept` of any other failure than that loss. When a host returns without a template, another must vouch for it, or be away for this same roll and so be checked later.

**Tests.** The tests about a file that is cut short, a drained host and rolls in `tests/cluster/test_last_copy.py`, and `RollTest.RemembersAHostsTemplatesUntilTheirLossIsAccepted`.

**Cost.** After its commit, `caravan drain` waits while the source reads the files of its imported templates, and a roll does so before and after each hook. No VM waits for that, and generated templates cost one page each.

**Check.** An independent check read the fix for a way to lose a last copy or to misuse a name, and found no further one. It also ran these cases.

## A source that falls silent

We knew of this, as what the first fix had left open.

**How it showed.** If the source's agent did not answer after the commit, the drain went by what that had last published. It called the host empty although the middle of the last file was damaged.

**Cause.** The files were read only at the end.

**Fix.** The command has the source read them as the drain begins, and again every 5 s, or less often if that would take over a twentieth of its time (`file_watch.h`). A silent source's file counts only if the last such reading found it sound,
and the agent has not published that it is bad. Otherwise another host must vouch for the template. If none does, the exit code is 1 for a file that is known to be bad, and 5 for one that was never read.
Damage after the last reading cannot be known once the agent is gone. To call every such host not empty would fail each drain whose source dies after the commit, which the promises say succeeds.

**Tests.** `test_a_silent_source_is_not_called_empty_while_its_last_copy_is_damaged`, which fails at dea13de, `test_it_is_if_another_host_vouches_for_the_template` and `test_a_silent_source_is_taken_at_its_last_word_about_its_files`.

**Cost.** The source reads its imported templates at least once more, beside the drain, which does not wait for that.
