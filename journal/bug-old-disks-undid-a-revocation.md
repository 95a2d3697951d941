# Old disks undid a revocation that an agent had

**Who found it.** An independent check of restores.

**How it showed.** All members started from old disks. The only live host proved that, but a revoked operator could give orders again for good.

**The cause.** A host sent its list only to a registry of another generation, and here the new generation began within its own call.

**The fix.** It sends the list whenever it rejoins. That costs the list's bytes for each host at each start of a member.

**The test.** `test_old_disks_undo_no_revocation_that_the_only_host_has`.
