# A revived VM was given an epoch that it had had before

**How it showed.** An independent tester found two things.

- A VM was deleted, or its host was, and an older copy was revived. When that later moved to the host of the tombstone, it was ended, with its acknowledged writes. Since 8eaf5d1 an inherited tombstone could do so at any later time.
- A VM moved twice, etcd was restored, and the first host's copy was revived and then deleted. The last host came back and ran its copy. After three moves that copy outranked the revived VM.

**Cause.** A revival added 2 to the epoch of the copy or of the record. With no record, or an old one, that was below epochs that the VM had reached. Tombstones, marks of a revival and the comparison of two copies all assume that an epoch never goes back.

**Fix.** `epoch_of_revival` takes the greatest of the copy's epoch, the record's and the clock in microseconds, goes past the signed mark of the last revival, and adds a million.
No VM moves that often, so only another revival can have got so far. A recorded epoch of 2^62 or more is forged, and is passed over, so that nothing overflows.

**Tests.** `test_no_earlier_tombstone_ends_a_revived_vm`, with a true epoch, one far ahead of the clock and one above 2^62, and `test_and_though_the_vm_had_moved_on_from_there`.

**Cost.** A revival takes two more reads of etcd, and a few dozen if the last one was far ahead of the clock. No format has changed.

An agent of an earlier release still adds 2.

## Only clocks ordered two revivals

We knew of this by reading. If etcd had lost the mark of a revival whose host's clock was ahead, a later revival got a lower epoch. The copy that it had passed over then came back and stopped the revived VM.

A revival now also goes past every epoch that a host which answers has in a copy or in the VM's [trail](bug-revival-past-a-forgotten-host.md#and-past-a-third-host). Without `--force`, every host that has had the VM must answer or have been deleted.
`test_a_revival_outranks_an_earlier_one_whose_clock_was_ahead` fails without that. It costs one more field in the request.

If `--force` passes over every host that knows of the earlier revival, and etcd has lost it, nothing that can be reached has any trace of it. No protocol can then order the two but by clocks. One copy is stopped when they meet, and neither is freed.

## A revival by an earlier agent fell below the new tombstones

Another independent tester broke that fix in a mixed fleet. A revived VM was deleted, or its host was, which left a tombstone for a very high epoch. An agent of dea13de then revived its own copy at a low one, and the VM was ended when it moved to the tombstone's host.

At first `vm revive` refused such an agent only if the VM had no record, since it counts on from the record. An independent tester of the operator's tools then showed that a restored record is too low as well.
The copy that `--force` had passed over came back, outranked the revived VM and stopped it.

`vm revive` now always refuses an agent of an earlier release. `ClientTest.AnEarlierAgentRevivesNoVm` fails without that.
The cost is that the agent must be upgraded first. A command line of an earlier release does not refuse, and the guide says to replace those first.
