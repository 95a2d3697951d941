# Two disks from before a restore outvoted the member that had every write

**Who found it.** An independent check of the members.

**How it showed.** A fleet was restored from one member's data. The other two later restarted with their earlier disks, formed the old cluster beside it, and became the registry. A rule, a cordon and a deletion were undone.

**The cause.** The guard took a member with another cluster's log for an empty one.

**The fix.** No member helps to form a majority while another has another cluster's data. Nothing on the disks shows which is the later, so the operator empties the old ones.

**What it cost.** After a power cut, one such disk holds up the two sound members as well.

**The test.** Two rows of `GuardTest.Judges`.
