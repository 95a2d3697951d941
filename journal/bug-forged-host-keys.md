# A forger could make an agent exit, or keep it from starting

We knew of it, as a part of the known issue of nested transactions, and found the single cases by reading.

**How it showed, and the cause.** An agent believed whatever its own keys said, with the effects that the table gives. On etcd 3.4.23 a nested transaction can write any key, and we cannot prevent that: etcd applies it before any of our code sees it. So we went through every key that an agent reads as it starts, and every place where it exits.

Part of this fix has been undone, because it [let a replaced machine take its name back](bug-replaced-machine-takes-its-name-back.md). The table says what holds now.

| key | what a forgery did | now |
| --- | --- | --- |
| `incarnation` | The agent took itself for replaced, and exited. | It exits only if `taken` has a signature, by its own host or an operator, over a later revision of etcd than its own, or if the record is no longer its own. Otherwise it takes the name back. |
| `alive`, without a lease | No agent could register, ever. | It is written over. |
| `record`, with another address | The agent took it for a namesake's, and exited. | It still does, unless `alive` has no lease and the rule for another machine lets the agent in. |
| `record`, with another host's token | The agent waited for that host's lock, and exited. | The record must be signed, once the state folder says that this host's agents sign. |
| `moving/ID` | By reading, it could fail the removal of a half-made VM, and the agent exited. | That failure, and one of the first reconciliation, no longer ends the start. |

**Tests.** `tests/cluster/test_forged_hosts.py`, for all but the last row. `TakeoverTest.*` shows that a namesake is still kept out, and that a true successor or an operator still ends an agent.

**Cost.** There are two new keys for each host, of under 700 bytes each, and one more read a minute.

**What is left.** An agent cannot tell a forged record from that of a namesake of 411e67d, which has the same bytes. It must refuse both or neither, and letting a namesake in would have
a host called empty while its VMs serve. Likewise a record from before a change of address is a true one, and `alive` cannot be signed afresh at every renewal without a write. A forger can also erase `incarnation`,
which looks like a loss of etcd's data and needs a restart, or fill etcd. In those two cases the agent lives, and serves its VMs.
