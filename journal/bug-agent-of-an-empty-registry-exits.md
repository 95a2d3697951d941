# An agent that had started on an empty registry exited at a restore

**Who found it.** The authors of the registry, who left it as a known defect.

**How it showed.** A host without its memo joined members that had lost their disks. When the snapshot was restored, its agent took itself for replaced.

**The cause.** The empty registry counted incarnations from 1, and the snapshot had a higher number.

**The fix.** A host's record has an *era*: when the generation began in which it registered. Registrations are ordered by that, and then by their numbers. A host's memo keeps its era from going back with a wrong clock.

**What it cost.** One more field. Records of earlier releases lack it, and are ordered by number.

**The tests.** `Stamps.AnAgentThatStartedOnAnEmptyRegistryOutlivesARestore`.
