# A forged record left a copy in doubt for good, or took a thread

An independent check found the first case. The threads were a known issue, and we found the rest while we mended those two.

**How it showed.** The source died and the destination's agent restarted just after the list of arrivals, and a forger dropped a VM from the migration's record. Its only copy
stayed stopped, was listed as `running`, and could not be revived. Going through every key that a new agent reads found more. Another uid did the same. So did erasing the key `group`,
however often the agent was restarted, and erasing the record between the destination's two readings of it. A forged epoch became that of a VM which its source took back.
By reading, clearing `records_leave` let a copy out of quarantine. And each forged open record got a thread.

**Cause.** A new agent marked every copy that waited as migrating, and then settled only those that the record named, for as long as etcd gave any answer. It took up every open record at once.

**Fix.** A record settles a copy only if it agrees with all that the copy has noted: the two hosts, and its name, uid and epoch (`is_record_of`). A copy that waits, and that no
settlement has, goes into quarantine (`quarantine_unsettled`). A settlement lets go of its copies when etcd has lost what it needs.
Records that have left no copy on the host are read and taken up 32 at a time.

**Tests.** `tests/cluster/test_forged_migrations.py`. The flag `records_leave` has none.

**Cost.** A new agent reads each open record with a request of its own. Beyond 32 without copies, the rest wait until one of those ends or is cancelled, so a forger can keep a real one open.
A forger could do that before.
