# A revocation cut off nothing that was under way

An independent check of 411e67d reported it.

Cases: `security:vms_stay_with_a_revoked_destination`, `security:migration_from_a_revoked_host_cannot_be_cancelled` and `security:revoked_operator_goes_on_reading`.

**How it showed.** A drain went on sending memory to a revoked host. A migration from a revoked host could not be cancelled, since the command refuses to talk to that host. A revoked operator finished a dump, and held its VM meanwhile.

**Cause.** A certificate was checked only at the start of a call or a connection.

**Fix.** A `Stream` checks its peer against the list at every read and write. A migration's `Driver` does so at every tick, even while the link is down, and gives the migration up, so nobody has to cancel it.
`OpenCalls` cancels the calls of a revoked person. A program that runs for long connects to agents afresh when its list changes. Only a revocation cuts anything off, and the end of a certificate's term does not.

**Tests.** `test_a_migration_ends_when_either_host_is_revoked` and `test_a_dump_is_cut_off_when_its_reader_is_revoked` in `tests/cluster/test_revocation.py`.

**Cost.** Each read and write of a stream takes a lock and looks in two sets, which was not measured. An agent has one more thread. Revoking a host to replace its key aborts its migrations.

An independent check revoked each end of a real migration at three points after the leave. Each time one host ended up with the VM. It also saw `migration cancel` say of a revoked source that the migration
might not have been cancelled, just as the destination was ending it. The command now waits up to 10 s for that, if the source has ever been revoked (`test_a_cancel_waits_for_the_destination_of_a_revoked_source`).
