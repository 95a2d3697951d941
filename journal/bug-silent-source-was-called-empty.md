# A silent source with a quarantine was called empty

An independent check of rolls found it at f4877fe.

**How it showed.** `silent-source-with-a-quarantine-is-called-empty`: the drain gave `source_empty`, and the reboot ended the only copy of a VM.

**Cause.** For a silent agent, the command pieced an answer together from the registry, and overlooked an earlier migration's quarantine.

**Fix.** Only the agent answers. See [switching-off.md](switching-off.md).

**Cost.** That entry has it.

**Test.** `test_a_source_that_dies_with_an_earlier_quarantine_is_not_called_empty`.
