# A drain and a deletion counted on a host that a roll was reinstalling

**Found by** an independent check of the operator's tools.

**How it showed.** `host delete`, and the drain of a host that had a template only in memory, exited with 0 while the only other copy was on a host whose hook then wiped it.

**Cause.** Only `template delete` looked at the roll's hold. Other callers could not, since a host's entry showed the hold as a mere cordon.

**Fix.** The entry has the field `held`, and `CheckEmpty`, `host delete` and `template prune` pass over such holders. The deletion's write depends on the hold too.

**Cost.** Those commands fail until the roll has finished with the other host.

**Test.** `test_nothing_counts_on_the_copy_of_a_host_in_a_rolls_hand`.

A restore lost the hold, and `template prune` then counted on such a host too. So a host that tells of a running hook now gets its hold back with its cordon: `Stamps.AHookMayRunWhereAHostSaysSoOrHasLostItsMemo`.
