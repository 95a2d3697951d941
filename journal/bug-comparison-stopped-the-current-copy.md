# After a restore, the current copy yielded to the stale one

**Who found it.** An independent check of the comparison between hosts.

**How it showed.** A VM was revived by force, and a restore forgot that. The stale copy's host reached the registry first, and had the current copy put in quarantine.

**The cause.** A host called its copy the recorded one, although the record held only until the other host spoke.

**The fix.** The host that is called asks the registry which of the caller's copies would take the record if their host reported now (`prevailing`, which uses `judge`). It stops its own copies of those. Merely not to claim the record would have left both copies running.

**What it cost.** One more call for each comparison that finds a VM on both hosts. A host that has yet to speak in a generation can have a copy stopped without the registry, as its report could.

**The tests.** `test_the_earlier_copy_stops_though_only_its_host_has_rejoined_etcd`.
