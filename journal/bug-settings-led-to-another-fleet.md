# An empty or unreadable setting led to another fleet

An independent check of earlier fixes found it.

**How it showed.** An agent with `etcd = ""` joined the default fleet. An `operator.toml` behind a dangling link or a closed folder was passed over, and a label with a BOM was accepted.

**Cause.** Only the command line was checked for empty values, and a failed look at a file counted as its absence.

**Fix.** Settings go through the same rule as flags. Only a file that is known to be absent is passed over. A BOM in a label is refused by name.

**Cost.** A user who cannot enter their own home folder must name the cluster.

**Test.** `test_a_mistake_in_an_agents_file_is_named_with_its_line`, `Settings.AnOperatorsFileThatCannotBeReadIsNotPassedOver` and `CommandLine.*`.
