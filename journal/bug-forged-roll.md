# A forged roll ran a viewer's command, or the operator's for other hosts

An independent check of 411e67d reported it.

**How it showed.** `security:viewer_runs_a_command_as_the_operator` and `security:planted_roll_services_other_hosts`. A sealed roll could also be put back to an earlier state, or have a host's progress erased, and `fleet resume` then ran hooks again. A label that was forged in a host's record brought that host into a roll.

**Cause.** `fleet roll` compared a stored roll's hook in one read, and sealed and ran whatever the next read gave. The seal covered neither the roll's progress nor its age.

**Fix.** Every write of a roll is signed with the operator's certificate, over the whole roll (`control/fleet/voucher.h`). The signature names a key that must not have been written since a revision, and the next write rewrites that key, so an earlier state is void for good. A roll without a sound signature can only be cancelled, and stays unsigned when it is. `certs revoke` signs the open rolls afresh, so that they outlive their operator. `fleet roll` runs the hook of its own command line, and asks each host's agent for its labels before it drains it.

**Test.** `tests/cluster/test_forged_rolls.py`. In `test_forged_records.py`, a runner that finds a host's step forged now stops, where it failed only that host, so that test looks for another message.

**Cost.** One signature for each write of a roll, and one more request when it is read. A roll that 411e67d has written can only be cancelled, so end it before the command line is upgraded. Whoever can write to etcd can still stop a roll, and one damaged record now stops the whole of it. A restored snapshot is not noticed ([bug-restored-roll.md](bug-restored-roll.md)).

**Check.** An independent check read the signing and the changed tests, and ran those of `test_forged_rolls.py` and `RollStore`. It found no forgery that runs a hook. The changed test still demands that the forged host gets none, but it no longer reaches the runner's own refusal of a host that it did not drain. `Runner.RunsNoHookOnAHostThatItDidNotDrain` now does.
