# What a host may write in etcd

## The problem

An independent check took one host's certificate and wrote four keys: a host's record, the roll's list of members, a
step for the new member, and the roll's head. The "host" was named `-oProxyCommand=...`, its step said that its hook was due, and
the documented hook `ssh "$1" ./patch` ran that command as the operator.

We had sealed the hook's text, and had not thought about its argument. Names were checked when they were written, by the
programs that an attacker does not use. Access control was an appendix to the guide, of some fifteen `etcdctl` commands,
and `caravan up` did without it.

Looking for relatives, we found more.

- Access control alone would not have been enough. A host may write its own record, and the name *inside* the record was believed.
- A member with a well-formed name needed no trick at all: setting its step ran the hook, which may reboot it, with its guests on it.
- One stray key under `hosts/`, `vms/` or `moving/` failed the listing of the whole fleet.
- `fleet roll --dry-run` never ended if a host was unreachable, because its clock began at 0, which to a roll means never.

## What we chose

**One decoder checks everything** (`src/registry/records/validation.h`). Names and addresses are refused unless they are well formed and
agree with the key. Free text is made printable by walking the message, so a field that is added later is covered without
anybody remembering it. Lists pass over a damaged record; whoever needs that very record gets an error.

**The runner believes its own eyes.** It keeps the plan that it was given, and starts a hook only straight after its own drain
of that host. We considered sealing each step instead. But another operator, with another key, must be able to take over, and an
old sealed step could be written again.

**`caravan etcd secure` makes etcd's users match the folder of certificates.** It speaks etcd's API itself, so `caravan up` needs no
`etcdctl`. Two families of keys moved under `hosts/NAME/`, which makes all that is a host's own one range, and its admission five calls.

**Owners and outcomes stay open to every host.** We weighed two ways to close them, and built neither.

| way | why not |
| --- | --- |
| The operator grants the two ends a migration's keys when it starts. | Every change to a user makes etcd work out all users' permissions again, and voids the requests in flight. Agents open rounds by themselves, and would have to be administrators. |
| Each end writes its vote under its own name, on the condition that neither has voted. | This would keep a third host from deciding a migration, and is the next step. It changes the commit point, and the VMs' own keys would still be shared. It gains nothing on the etcd that we test with; see below. |

## What it costs

These are from one machine of 32 cores whose load average was about 40, with three members unless it says otherwise.

| | |
| --- | --- |
| `caravan up`, with one member: median of five, before and after | 0.76 s and 0.67 s, in a spread of 0.35 to 1.27 s |
| Admitting 1,000 hosts | 25 s |
| Admitting one more after that | 4.1 s |
| A host's write, median of 500: with 1 host admitted, with 1,002, and then with access control off | 1.3, 1.7 and 1.6 ms |

We did not run 1,000 agents against it.

## What surprised us

**etcd 3.4.23 does not check permissions inside a nested transaction.** A host's plain write to `roll/` is refused, and the same
write inside a second transaction succeeds. This is CVE-2026-33343, which later versions mend. So on Debian 12 access control stops
`etcdctl` and accidents, and the checks on reading are what protects the operator. Caravan nests transactions itself, so the real etcd
cannot show that a host's permissions suffice. `permissions_test.cc` therefore runs an agent's writes through a store that checks every level.

**Admitting a host can fail the requests of others.** etcd answers a request that was in flight with `INVALID_ARGUMENT`, which we
took for a final answer. That one message is now retried.
