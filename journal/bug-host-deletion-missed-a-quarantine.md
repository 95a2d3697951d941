# `host delete` overlooked a new quarantine (K60)

**Who found it.** A tester, by reading. An independent check then reproduced it.

**How it showed.** A host put a copy in quarantine that alone had an acknowledged write, and its agent was stopped within seconds. A plain `host delete` exited with 0.

**The cause.** The command went by the host's published figures, which come later.

**The fix.** It also reads the registry's findings, which are written as the registry orders the copy stopped. Those also name a VM that runs without a record, behind a namesake that a restore has brought back, which two later checks saw overlooked too. While its host is silent, that name is now `unknown` and not `lost`, so `vm delete` needs `--force`. It cost one read.

**What is left.** A host that stops a copy while it is cut off, and never reaches the registry again, can tell nobody.

**The test.** `test_a_quarantine_counts_before_its_host_has_published_it`, and `test_a_vm_that_was_reported_behind_a_restored_namesake_is_not_overlooked`.
