# A host in a roll's hook stood in for a last copy

An independent check of earlier fixes found it.

**How it showed.** A template was copied to a held host that had once had it, and deleted elsewhere without `--force`. The hook wiped it, and the roll ended as done.

**Cause.** The guard of the last copy counted a held host, and the roll did not note a copy that was only on record.

**Fix.** A held host stands in for no other, and the deletion is conditional on that. A roll notes unreadable copies too.

**Cost.** Such a deletion must wait for the host's return.

**Test.** `test_the_copy_of_a_host_whose_hook_runs_stands_in_for_no_other`.
