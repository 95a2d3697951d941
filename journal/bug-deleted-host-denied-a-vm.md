# After a restore, a deleted host made a serving VM `lost`

**How it showed.** An independent tester of the operator's tools moved a VM after a snapshot, and restored etcd. The VM was rightly listed as `unknown`, with the name of its new host.
But `host delete` deleted that host without `--force`, and named no VM. The VM was then `lost` while it served, `vm delete` exited with 0, and the VM came back with its host's agent.
The same happened with no misstep, if the snapshot showed the new host as deleted and it had joined again since.

**Cause.** A listing took a host's deletion for its denial of the VM. But the deletion had not dealt with the VM: it looked only at the records that named the host, and it might be older than the move.

**Fix.** A deletion denies nothing. Instead `host delete` follows the fleet's VMs as a listing does, and counts those whose way ends at the host among its VMs.
So it refuses, and with `--force` it removes their records and leaves tombstones, as a forced `vm delete` does.

**Tests.** `test_the_host_that_it_has_moved_to_is_deleted_only_by_force_and_with_it` and `test_a_deletion_of_that_host_before_the_move_does_not_make_it_lost`.
The first replaces a test that required the wrong answer.

**Cost.** `host delete` takes as long as a `vm list` more, which is some seconds if another host does not answer. A VM that moved to a host which was deleted unawares is `unknown` until `vm delete --force` removes it.
The command cannot know of a VM that was made since the snapshot, or whose earlier hosts have yet to rejoin, so the guide says to restart the agents first.

## Another host may have the VM too

**How it showed.** Another independent tester deleted a dead host that a VM had only passed through. The command gave the VM up and erased its labels, although the next host had it. So it came back without them, and a move then broke its rule. The fix above had brought that.
The tester also found that a host was deleted as empty while it had a VM's current copy, if the source had missed the commit and held the old copy in quarantine.

**Cause.** A way that stops at a silent host was taken to end there, and a source that still had a copy was taken to have sent none.

**Fix.** Such a VM's labels stay. They bind no other VM. A VM also counts among the host's if its owner has offered it the copy that is now in quarantine. If another host has a copy in quarantine, `--force` does not give the VM up, and leaves its record.

**Tests.** `test_a_vm_that_only_passed_through_a_deleted_host_keeps_its_labels` and the two that follow it.

**Cost.** One more call for each VM that is in quarantine on its owner. The labels of a VM that is truly gone are left in etcd.

Another independent tester found that a host to which a VM had been offered in vain was then said to have it. Nothing that is left after a restore shows which offer was taken, so the refusal stays, and now says that the host may have the VM.

## What is left

If a VM was made on the host since the snapshot, only that host knows of it, so the command sees just what it would see of an empty host. `test_a_host_is_deleted_only_by_force_with_a_vm_made_since_the_snapshot` shows that. The VM gets no tombstone.
Likewise only the deleted host and the next one know that a VM has moved on, so `--force` names it as given up if the next one has yet to rejoin. It does so too if an agent of an earlier release aborted an offer to the deleted host, and noted no end. Such a VM runs on, and is recorded again when its host rejoins.
