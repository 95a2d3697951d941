# A damaged member was believed while the third was empty or down

**Who found it.** An independent check of the members. The case of an idle fleet came from reading the code.

**How it showed.** A damaged leader sent its database to an empty member, and the two outvoted the sound one, which gave up its data. A disputed member served again after one comparison that nobody answered. And members whose whole history was compacted, as in an idle fleet, compared nothing.

**The cause.** Silence counted as agreement, and a copy as a witness.

**The fix.** Silence now changes no verdict, and a member that starts serves only once another has answered. A member takes a new seat only while the others have the same data. One whose database has been replaced, as when it was far behind, has no vote until all have once agreed. At the revision of a compaction, a member asks etcd for its latest hash.

Our first version took a folder that had moved to another disk, or a defragmented database, for a copy, and gave no seat while the others remembered a dispute, though they agreed. A second check found that the members then refused for good.

| other options, rejected on paper | why not |
| --- | --- |
| Each member notes its own hash, and checks it at its start. | The note covers no later write, and each compaction voids it. The sound member would also have to take the lead from the damaged one. |
| Let a new member vote if it was filled from the log. | Only a cluster that is young and was never restored has its whole log. |

**What it cost.** With one member damaged and another empty, the registry stays down until an operator restores a snapshot. Before, it mended itself if the sound member happened to lead, or the log was whole.

**The tests.** `agreement_test.cc`, `test_an_empty_member_decides_nothing_between_two_that_differ` and `test_members_whose_whole_history_is_compacted_still_compare_their_data`.
