# A VM that ran on two hosts did so for good

An independent check of 411e67d reported it.

Cases: `commit:revived_vm_runs_on_two_hosts_for_good`, `commit:revival_ignores_the_other_hosts_word`, `security:third_host_makes_vms_run_twice`.

**How it showed.** After `vm revive --force` past a destination that was only frozen, both copies served clients, and a VM that was then deleted came back.
A revival also went ahead when the destination had just given its word. And a writer to etcd could show each end of a migration another outcome.

**Cause.** The reconciler only logged that etcd gave its VM to another host, and it recorded any VM again whose key was missing. A revival looked at the VM's record alone.

**Fix.** A host whose running VM is recorded on another host, at the same epoch or a later one, stops its copy and puts it in quarantine. It never frees it,
since the record may be forged. It looks at every sign of life during a migration and for 30 s after one, and otherwise every 30 s.
A revival leaves a mark for the host that it passes over, which outlasts the VM's deletion. It fails if that host is alive and has given its word.
A forger can hide all that from a host. So a destination also calls the source after each migration, until it answers, and the two compare the epochs of the VMs that they run (`agent/daemon/rivals.h`).

**Tests.** `tests/cluster/test_second_copies.py`, and `OwnershipTest.ARevivalHeedsTheWordOfALivingOwnerAndOtherwiseSupersedesIt`.

**Cost.** One more read of etcd every 1.5 s around a migration, and one small key for each revival, which is never erased.
Both copies run until the loser's agent next reaches etcd, and what clients wrote to the loser stays in its quarantined copy.
Each migration costs one more short connection, which an older source turns away.

## The rule let anybody stop any VM

An independent check ran the fix with real processes, and found that one forged record, or one unasked claim on the data port, put any VM in quarantine. By reading, so did a forged mark.
Now a VM that has never been in a migration is never stopped, the mark of a revival is signed, and an unasked claim counts only from the other end of the VM's last migration.
A record only makes the host ask the host that it names. The copy stops if that one runs the VM too, or is silent and either shows signs of life or was the VM's last destination.
`tests/cluster/test_forged_owners.py` shows it. `test_a_source_that_finds_its_vm_given_away_stops_it_and_can_revive_it` now kills the other agent, which would otherwise deny the forged record.

That costs a short connection, and up to a few seconds more in which two copies run. If etcd has no signed mark, and the winner has no agent and was not the last destination, both run until it has one.

## A forger could hide the other host

We knew of this, as what the first fix had left open.

**How it showed.** Both copies ran on if the source's address in etcd was spoilt, or if the destination's agent restarted before the two had compared. A second copy that was in a migration ran until that ended.

**Cause.** The destination took the address from etcd, kept its duty to call only in memory, and both rules passed over a VM that was busy.

**Fix.** Each agent has a port for comparisons, which it names in every greeting and which its successor takes again. The state folder keeps the peers and their addresses (`agent/daemon/peers.h`).
An agent calls them all when it starts, and calls one again after a migration or a revival. The data port itself is not kept, so a source that dials again for a migration meets what it met before.
A migration that has not given leave for a second copy is aborted, and the copy then goes into quarantine.

**Tests.** `test_a_second_copy_is_stopped_though_a_forger_hides_the_other_host_too`, the two that follow it, and `SecondCopy.IsStoppedThoughItIsBeingMigrated`.

**Cost.** There is one more port, one small file, and a new field in the greeting, which earlier agents ignore. A host whose VMs are all migrating now also reads its list every 1.5 s.

## A copy that had moved on was not found

We knew of this, as what the last fix had left open.

**How it showed.** One copy moved to a third host before the first two could talk, and the forger showed each host a record of its own. Both ran for good.

**Cause.** A host answered only for the VMs that it ran, so no host knew where the other copy was.

**Fix.** An answer now names the hosts on each VM's [trail](bug-revival-past-a-forgotten-host.md#and-past-a-third-host) that have not answered for it: the one that it was sent to, and any that has yet to be heard from. The caller adds them to its own trail and asks them.
So the duty to compare goes with the VM, and a host that calls late is sent after it. A claim that is not believed makes its hearer ask along the trail. Of two copies with the same epoch, the one whose host's name sorts first stops.

**Tests.** `test_and_though_it_has_got_there` and `test_and_though_it_has_gone_further_and_the_hosts_between_are_off`.
The last two rules have `test_a_claim_without_a_proof_makes_its_hearer_ask_along_the_trail` and `test_of_two_copies_in_one_epoch_that_of_the_first_name_stops`.

**Cost.** The answer has one more field, which earlier agents neither send nor read. If a source is switched off for good before it has answered, each later host of its VMs goes on calling it, at last every five minutes.

## The host between died as it handed its copy on

We knew of this, as what the last fix had left open.

**How it showed.** The host between died before the third host had asked it, and the two copies ran until it had an agent again.

**Cause.** A destination learnt of the hosts that had yet to answer for a VM only by asking the source after the migration.

**Fix.** The source names them in its greeting, with their addresses. The destination puts them on the VM's trail before any of the VM is sent. Whenever a VM has come to rest, its host asks every host that has yet to answer for it.

**Tests.** `test_and_though_the_host_between_dies_as_it_hands_the_copy_on` and `TrailsTest.AGreetingHandsOnEachVmsOwnLeads`.

**Cost.** The greeting has one more field, which earlier agents neither send nor read. A greeting holds 4 KiB, which is room for at least a dozen such hosts, and the destination learns of any others only by asking.
A host that an aborted migration left on the trail is called after each restart too, until it answers.

**Still open.** Both copies can move on, and both first hosts die (`test_and_though_both_copies_move_on_and_both_first_hosts_die`). The new hosts have then never heard of each other, and the forger can hide each from the other.
Only refusing such a move would prevent it, which would pin every VM whose last host has been switched off.

## A host that lied could stop any VM that had moved

We knew of this, as what was left of the independent check's finding above.

This fix has since been undone, because it let VMs run twice ([bug-proof-kept-second-copies.md](bug-proof-kept-second-copies.md)).

**How it showed.** A third host wrote a record in its own name and then stayed silent, or said that it ran the VM, or signed the mark of a revival. Each put the VM in quarantine.

**Cause.** A true owner may be any number of moves away, so any host had to be believed.

**Fix.** A VM gets a secret when it is made, which travels in the offer. A claim or a mark counts only with a hash of that secret and the claimant's name, or from the other end of the last migration.

**Tests.** The last three of `test_forged_owners.py`.

**Cost.** An offer has 34 more bytes for each VM, and a revival one more key. If there is no mark, a second copy now runs until it can talk to a third host that owns the VM, where that host's sign of life was enough.
An earlier agent drops the secret, so a copy that has been through one cannot prove itself to a third host.

**What no fix can do.** A host that has had the VM may truly have revived it, and then says the very same as one that lies. One of two copies must stop, so it has to be believed. So must any host, of a VM that an earlier release made.
