# A disk that was mounted late hid a last copy

**Found by.** An independent check of operators' mistakes.

**How it showed.** The state folder's disk was mounted after the agent had started. Its template was in no listing, and `host delete` needed no `--force`.

**The cause.** A file that was not found at the start lost its record, and nothing looked again.

**The fix.** [The rule](unreadable-templates.md): a copy that is on record and is not found is unreadable, and a file that appears is taken up.

**The cost.** A wiped host looks the same. It lists its templates as unreadable, and keeps their names taken, until they are copied to it or deleted.

**The test.** `UnreadableTemplate.*`, `TemplateInAFile.IsTakenUpWheneverItsFileAppears` and `test_unreadable_templates.py`.
