# Root's template file was called damaged

**Found by.** An independent check of release 0.1.0.

**How it showed.** After an agent had once run as root, the service user's agent called the last copy damaged, and `host delete` needed no `--force`.

**The cause.** EACCES counted as damage, and the record was withdrawn.

**The fix.** [The rule](unreadable-templates.md) keeps the record. Release 0.1.0 may have withdrawn it already, so `host delete` also counts the unreadable files that the host last listed.

**The cost.** None.

**The test.** `test_unreadable_templates.py`. The tests run as root, so a link to itself stands in for the missing right.
