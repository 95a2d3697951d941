# Hosts report their VMs, and the registry judges

## The problem

Each agent compared its guests with etcd every 30 s, and each command inferred from the hosts' *trails* whether etcd had forgotten a move.
Five known defects came of that. A force-revived VM ran twice for 45 s after a restore, and then the wrong copy stopped. A liar could have a VM quarantined whenever its agent was away.
`vm delete` could miss a VM, a running VM could be `lost`, and a deleted one could stay `unknown` behind its namesake. The simulator ran none of this code.

## The design

`judge` rules on one copy, from the evidence that `inventory.cc` gathers. These choices were not obvious.

- **An inventory is dated by a revision of etcd, and not by a counter.** A counter orders two inventories, but says nothing of a record that was written between them, and the registry would have to store it.
  The host names a revision that it had heard of before it looked. Every write is on the condition that the host has got, lost and begun to move nothing since.
- **The digest is of the records, and the host echoes it.** A digest of the copies would never match on a host with a lost VM or a quarantine, and any member can check this one.
- **A host has spoken only once its inventory needs no verdict.** Otherwise a lost answer would end the recovery with two copies running.
- **A higher epoch wins only with a host's first word in a recovery.** At other times the claim is put to the owner, and the claimant is stopped if the owner answers that it runs the VM.
  To stop it at once would stop the only copy whenever the owner's report is merely later. The price is that such a VM runs out of any command's reach while its old host is down.
- **A revival needs no clock.** Its epoch leaps past what is known, and it leaves a mark that overrules every copy on a host that has yet to speak. A forced deletion leaves the same mark.
- **A tombstone stays until a host has obeyed it,** which replaces the list of inherited ones. One stays for good if its VM died with its host. That is about 60 bytes.
- **A forgotten commit is an event of the protocol.** Before, both ends asked etcd for ever, and only a restart put their copies in quarantine. We considered having the agent execute itself anew,
  which needs no new rule, but would interrupt every other migration of the host.

## What failed

- The simulator found within 1,000 seeds that a late inventory brought a deleted VM back once its tombstone had been cleared. A condition does not notice an erasure, so erasures now write a fence.
- Its liar overwrote another VM's mark, by deleting a VM of its own with the same uid. The mark's key now has the name too.
- A round could be opened, and leave given, for a migration that etcd had forgotten. And a destination without a link kept its reservation until `--resume-within` had passed.
- One finding stays open. After an empty start and then a restore of an older snapshot, that can hold a higher incarnation than a running agent has, which then quits as if replaced.
- We assumed that the ring of neighbours made trails needless as it stood. But a host learnt of a new one only at its next heartbeat, and a VM can move there sooner, so three tests saw `lost`.
  A host now asks for its neighbours as it opens a migration, and remembers the other end.
- Two things were to be deleted and stay. A listing of a large fleet needs the addresses in the rosters. And the registry cannot tell a VM that was never made from one that died
  before its first inventory, so `unmade_vms` still notes the former.

No time was measured. The change is in what is true, and the tests of `test_awaited_hosts.py`, `inventory_test.cc` and `restore_test.cc` show each part by itself.
