# Hosts get typed calls

## The problem

At f4877fe every host could write `vms/` and `migrations/`, since either end of a migration must be able to commit alone and etcd grants only fixed ranges.
So each reader had to work out what to believe: signatures on five kinds of order, terms and renewals for those, and direct comparisons between hosts.
That left seven known defects of forgery, and one of them ran a VM twice. The simulator ran none of it.

## The design

A host makes the calls of `proto/calls.proto`. The registry runs each beside etcd, after `authorize(caller, request, records)`.

- **One message with a `oneof`, and one gRPC method.** A call costs a line of the proto, a rule, a case and a client's method, and the compiler refuses a call that has no rule or no case.
  We considered deriving the wire format from `Registry`'s own signatures with templates, which would be one definition a call. It would be a serializer of our own, and neither a Python test nor the simulator's liar could have made up a request.
- **A step names its migration by id.** The registry uses its own record, so no digest is needed, and a group of 1,000 VMs is no longer sent with each step.
- **The gap between the check and the write** is closed once, for all calls. `GuardedStore` adds to each write the condition that no record which `authorize` read has changed.
- **The check's read is a plain one**, so that a commit is still one write to etcd's log. A stale read cannot allow a write, because of the guard. A refusal is confirmed by an ordered read.

## Late calls

Our first thought was that every `Registry` method was already safe to repeat. That was true of *transactions*, which carry the conditions of the read that they were planned from.
A late *call* makes a fresh read, and so passes those conditions. Going through the methods found these.

| a late call | would have | what prevents it |
| --- | --- | --- |
| `add_vms`, `hold_template`, `open_migration` | brought back what its sender had since removed | a fence |
| `drop_template`, `cordon`, `record_kept`, `record_lacking`, `hold_ports` | undone a later write | a fence |
| `register_host` | replaced the agent that it had made, or ended its lease | a fence, and the old lease is revoked only after the write |
| a commit that is not allowed | turned into an abort, after its sender's death | the abort is a second call |
| `list_arrivals` | listed again after a withdrawal | the second list is a second call |

A *fence* is a key that whatever undoes the call writes. Each request has the latest revision that its sender had seen, and writes nothing if its fence is newer.
The answer then says so, and only a sender that is still waiting sends it again. One fence for the whole host would have been simpler, but then concurrent calls of one host overtake each other, at a round trip each.

## Taking a VM's record after a restore

A host that has got a VM in a move which etcd has forgotten says just what a thief says. Until the registry knows that it has been restored, there are three choices.

| rule | a liar | after a restore |
| --- | --- | --- |
| The later epoch wins, as before | takes any VM | all is well at once |
| Only the recorded owner's word lets a VM go | takes nothing | a VM whose source is switched off cannot be reached until that host is deleted |
| **The owner's word is needed while the owner is alive** | takes a VM only if it knows its uid, and its host's agent is away | all is well once the snapshot's leases have lapsed |

We chose the third. No call tells a host the uid of a VM that it has not been offered. The stolen copy is stopped, and never freed. Generations should close the rest, by allowing this only during a recovery.
If two live hosts both run a VM after a restore, the one without the record stops after 45 s. Before, the later epoch won.

## An operator's order

A deletion through an agent is only of that host's own VMs, which it could kill anyway. A revival takes a VM from another host, so the command first writes a permit, on a lease, for that host, uid and epoch.
Forwarding a signed order would have kept the notary, the terms and the replays.

## What a host could still do to the registry itself

A second reading of the rules found three ways, which the simulator's liar does not measure since they cost only time and room.

- A source could commit its own migrations and never transfer them, and every read of a VM reads each such record. Its commit now transfers at once.
- It could retract any number of attempts for nothing, and leave its destination a migration too large to erase, which stopped that host's expiry. Attempts are now bounded and charged, and expiry passes over such a record.
- It could fill etcd in a minute. Each member now gives a host 256 KiB a second, after a burst of 128 MiB. That is a delay and not a quota; counting each host's keys would have cost a range read for every addition.

## The upgrade

`old_signatures.cc` checks the tombstones, and the words of open migrations, one last time. A true tombstone whose signer has since lapsed is kept for epoch 0, which stops a copy and does not end it, as 0.1.0 did.
Marks of revivals and bequests are not checked, since they can only stop a copy that is not recorded on its host.
Rolls are not checked either. The upgrade ends them first, and a stored hook still runs only under its own operator's seal.

## What it gained

One drain of one VM was timed with every connection to the registry delayed, the command's too: three runs each, on a busy machine.

| round trip | the command | the migration |
| --- | --- | --- |
| none added | 0.59 to 0.71 s | 0.11 to 0.20 s |
| 100 ms | 2.61 to 2.80 s | 0.70 to 0.74 s |
| 200 ms | 4.84 to 5.16 s | 1.29 to 1.31 s |

That is about 21 serial round trips, of which 6 are in the migration. A review measured 23 and 9 at f4877fe. The goal of 8 is missed:
the other 15 are the command's own connection and reads, which are still transactions. They need one call that prepares a drain, and one that reports its end.

The goal of fewer lines is missed too. These counts leave tests out, and include the same day's other work, such as the server.

| folder | f4877fe | after |
| --- | ---: | ---: |
| `agent` | 10820 | 10525 |
| `registry` | 5164 | 7232 |
| `security` | 2252 | 2350 |
| `control` | 8439 | 8752 |

Three planted bugs in the rules were each caught by the simulator's liar within 75 seeds.
