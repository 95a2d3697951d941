# `vm revive` advised discarding the only current copy

**Who found it.** An independent check of the operator's tools.

**How it showed.** A host without etcd still had the copy of a cancelled drain. The next drain left the VM in quarantine on its source, where even `vm revive --force` said that the first host had the VM, and to discard the copy.

**The cause.** Any copy that was not in quarantine counted as the running VM, and one of the same epoch as its successor.

**The fix.** With the registry, the command no longer asks a host whose migration is closed. Beyond that, the advice is given only for a live copy that is its host's own, and is strictly further on. A copy that an earlier migration has left undecided is not in the way of a revival. It cost nothing.

**The tests.** `Copies.NoneIsToBeDiscardedForOneThatMayYetBeFreed`, and `test_what_a_cancelled_drain_has_left_unsettled_keeps_no_copy_from_running`.
