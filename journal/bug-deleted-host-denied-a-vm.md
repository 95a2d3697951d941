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
