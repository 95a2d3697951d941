# A late write undid a later change of a rule

An independent check of 411e67d reported it.

**How it showed.** `fleet:late_delete_erases_a_newer_rule`. A late `rule create` could likewise bring back a rule that had been deleted, and a late `vm label` a label that had been removed.

**Cause.** The deletion had no condition. The other two were conditional on a key that had been erased since, which a condition cannot see.

**Fix.** A deletion is conditional on the rule that it read, and rewrites a key on which additions are conditional. A VM's record of labels is emptied, and erased only with the VM.

**Test.** `RuleStore.ALateWriteUndoesNoLaterOne`.

**Cost.** One more read for `rule create`, and one more key, which 411e67d passes over.
