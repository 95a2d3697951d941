# A migration with copies in quarantine lost its figures

**Who found it.** An independent check of the upgrade.

**How it showed.** After the upgrade, `migration show` no longer had its time or its bytes.

**The cause.** A quarantine keeps a migration open, so the source's next agent took it up. That agent began with the record of the start, and wrote over the end that its predecessor had recorded.

**The fix.** It begins with the recorded end, if there is one.

**What it cost.** Nothing.

**The test.** `test_a_migration_with_copies_in_quarantine_keeps_its_figures`.
