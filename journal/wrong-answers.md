# Wrong answers of 0.2.0, by kind

Independent checks of 0.2.0 found a dozen untrue answers. None lost a write. Each is listed here under the rule that it broke, with the
options that we weighed. Every test that is named failed on 0.2.0's programs, or on its code.

## What is not known was given as nothing

**A silent host had 0 VMs,** in JSON and in the page's sums. Its figures are now named in `unknown_figures`, as a migration's are. The list is
made from the fields that the registry does know, so a field that is added later is never taken for 0. A migration's JSON leaves such keys out.
A host's keeps them as null, since scripts index every row of a listing alike. We did not show the last published figures: they have no date,
and placement reads the same message. The test is `test_a_silent_host_is_not_shown_as_empty`.

**A VM with copies and no record did not exist.** `unrecorded_copies` now answers that question for listings, for every order by name, and for
a creation. It passes over a copy whose VM is known to have been deleted, so a deletion leaves its mark whenever any host has reported a copy.
It costs a creation one more read. The test is `test_a_vm_with_copies_in_quarantine_and_no_record_exists`.

**`host delete` overlooked a copy that had just gone into quarantine.** It showed as a race, in one run of seven. A last report from a stopping
agent would have closed that case alone, and not one with a killed agent. The cause is earlier: a forced revival takes the record from a host
without its word, and left nothing to say that it might have a copy. The revival now leaves a question under the host's findings, in the same
write, which only that host's next inventory replaces. That made a case with no race:
`test_a_host_that_a_revival_has_passed_over_is_not_deleted_before_it_reports`.

**After a restore, a host could take a port that a stopped agent on its IP address had just closed.** A host now takes no new block while
another host in its address's record has yet to report, for as long as such a port could be resting. Looking for those hosts among all that are
awaited would have cost the square of the fleet's size in a recovery. So every agent leaves a holding in the record, even an empty one. A host
that joined the address after the snapshot is still unknown. The test is `test_a_host_takes_no_port_that_a_stopped_agent_may_have_closed_in_what_was_lost`.

## An order's mark depended on what had been heard

A forced deletion left its mark only if a copy or a revival was known. That condition had been widened once before, and failed again, so it is
gone. Each forced deletion now costs one small key for good. A host's deletion notes the epoch of each VM that it gives up, and a copy from
before that VM's last move needs `--force`. The tests are `test_a_forced_deletion_outlives_the_restore_of_a_later_snapshot` and
`test_nor_is_that_copy_then_revived_without_force`.

## A roll's limits

A standby counted its two seconds of patience from its own start. It now counts them from when it first misses the lease.

A failed host did not count as unavailable. We weighed counting only those that are down, which would have let a default roll go on past a
failed hook. But a host that is left cordoned serves nobody either, and a hook that breaks one host will break the next. So with the default
limit of one, the first such failure halts the roll.

## Files that nobody asked for

A snapshot or a certificate was written under a name of its own and then renamed, so a killed command left that behind. A handler for signals
would have missed SIGKILL. `Draft` writes to a file without a name, and links it once it is whole. `etcd snapshot -` is checked in memory
before its first byte goes out.

`~/state` is refused rather than expanded, since an agent has one home under systemd and another under `sudo`. The check is given to every
option of the type FILE or DIR. A path that exists passes, so an agent that has made such a folder still starts.

`Site` is taken for `site` rather than refused, since a refusal would keep an upgraded agent from adopting its VMs.

`--store-file` took an unmarked file of exactly the store's size for one of 0.1.0. It no longer does. Where there are no extended attributes,
the mark is the sticky bit. The tests are in `test_meant_files.py`.

## A save that a snapshot cleared

A snapshot was taken while some VMs were saved. They resumed and moved to a neighbour. Then their first host came back with its old disk, and the registry
was restored while the neighbour's agent was down. The snapshot's records matched the file, so the VMs ran on both hosts until the neighbour reported.

To clear a save concludes that no other host has its VMs, which is what P11 forbids during a recovery. So a save now waits, loaded, until no host is awaited,
as a revival does, and `--force` overrides that. The price is that after a restore one silent host holds up every other's resume until it is given up.
We saw no narrower rule, since the snapshot cannot say where the VMs went. The test is
`test_an_old_save_does_not_resume_while_the_host_that_has_its_vms_is_awaited`.

## An agent that was told it had been replaced

Seed 9060 at 1deb1d2d restarted an agent, restored an earlier snapshot, and gave its next heartbeat a stale read. By that read its stamp was current, so it
was not told to rejoin. The heartbeat's own ordered read then found the snapshot's incarnation, and the agent was told to quit. A refusal by
the rules of access was already checked again by an ordered read, and now this one is too. The test is
`Stamps.AStaleReadAfterARestoreEndsNoAgentThatStartedSinceTheSnapshot`.

## An order without an event

What the command line writes to the registry itself, it then records by a second write. If the members were silent for just that one, the command warned
and exited with 0. That was seen with `vm label`, and held for cordons, rules, rolls, certificates and the deletion of a host alike.

To put the event into the order's own transaction would outlive even a killed command. But half of these orders know what to say only once they have acted,
and a roll's transactions are near etcd's limit on operations. So the client keeps an event that met silence, and the program tries once more at its end.
If that fails too, the exit code is 1, and the error says that the order has been carried out. The tests are
`test_an_event_that_meets_silence_is_recorded_once_the_members_answer` and `test_an_order_that_has_left_no_event_does_not_exit_with_0`.

## A stalled dump

A paused VM was busy for as long as its dump took. A deadline would have failed slow readers and still have held a drain up. Now the dump holds
nothing, and checks around each chunk that the VM has not been let run. The test is `test_nor_does_a_stalled_one_hold_up_an_order_for_a_paused_vm`.
A running guest that cannot be forked is busy only until its stop lapses.

## A damaged frame in a template

One flipped bit failed every drain of its host, and nothing said which host was wrong. We weighed three mends.

- Send the damaged frame as if it were no template's. The drain would pass, and the VMs would keep the damage without a word.
- Check every template before each drain. That hashes 12 GiB on the customer's host, for a fault that hardly any drain meets.
- Check after an audit has failed, on both hosts, and mend the frame from the file. We chose this. It costs the first drain, and nothing otherwise.

A frame whose bit is stuck does not stay mended, and the host says so. Nor can a host mend frames that came with a migration, since it has no
file for them. The test is `test_a_host_with_a_damaged_template_is_named_and_can_be_emptied`.

## A host that is awaited and has no record

A host that joined after the snapshot is awaited if a neighbour remembers it, and has no record until it reports. Only `vm list` said that it might lack something.
`host list`, `template list`, `migration list` and the page left the host out without a word. Worse, `drain --selector rack=7` emptied the rack's other hosts and exited with 0, so the rack could have been switched off under that host's VMs.

We weighed draining the known hosts and exiting with 5. But an awaited host's labels may be out of date even where it has a record, and a roll already waits for the recovery.
So the selector is refused, and the operator can name the hosts. The listings learn of a recovery by a plain read, since they poll, and an ordered one would write to etcd's log each time.
The test is `test_nor_is_one_without_a_record_left_out_of_a_rack_or_a_listing_in_silence`, which fails at 004da969.

What is left cannot be mended: a host that no running machine remembers.
