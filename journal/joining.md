# Joining with a token, renewal by the members, and a role that only drains

## The problem

Twelve hosts took some 115 manual steps, and each host's private key was made on an operator's machine and copied. A fleet whose operator forgot
`certs renew` lost every host in the same week. A patching pipeline needed an operator's certificate, which reads any VM's memory.

## Where the signing key lives

Something that is always on must sign. The authority's key stays with the operator, so the members get a second key, the *signer*.
Every `ca.crt` since 0.1.0 says `pathlen:0`, which forbids a subordinate authority.

| option | cost |
| --- | --- |
| Put `ca.key` on the members | A member could make operators, and sign revocations. |
| Reissue `ca.crt` with `pathlen:1` | It must reach every host and person before the first renewal, or that host is cut off from them. |
| A second trust anchor, handed out through etcd | A command with `--agent`, and a user's own gRPC program, never learn of it. |
| **A signer that bears the authority's own name** | RFC 5280 does not count a self-issued certificate towards the path's length, so every old `ca.crt` holds. A host's file has two certificates. |

Only the last was built. Its certificate has a critical name constraint, `O=Caravan, OU=host`, so OpenSSL refuses anything else that it signs, in every
handshake. No code of ours has to remember the check.

**What a member's compromise costs.** Before, it could write every key in etcd, but could call no agent and use no data port. With the signer it can also pass for any host: it can
receive a migration and so read those VMs' memory, and have a host save its VMs. It still cannot pass for an operator. That is a real loss, which is why there is no signer until
`certs issue --signer` makes one. The remedy is a new authority, as it already was for the theft of `etcd.key`, so the signer has no revocation of its own.

## The token is a certificate

A short secret with a hash of the authority, as kubeadm has, needs a port that answers strangers. Here the token holds `ca.crt`, the members' URLs, and a key with a certificate of the role `token`.
The member's port still demands a certificate, expiry is the certificate's own, and the pin is the whole authority. The price is a long word, so
`join` also takes a file. A checksum tells a token that was cut short.

Its uses are counted in etcd, in the transaction that records the host's certificate. The host writes its key before it asks, so a repeat gets the same answer
and spends nothing. A restore could forget a use, so a token holds only in the generation of etcd's data in which it was made.

`join` starts the unit, since that is the one command. `--no-start` is for a host whose file needs more first.

**A wrong first design** had `token create --replace` for a name in use. The old key would have gone on renewing itself for ever, and `certs renew` would have renewed it too.
One rule replaced it: a name has one key until it is revoked. A token for a revoked name notes how often it had been revoked, so a later revocation voids it.

Callers know a member by its address, and a host's certificate has its name as a DNS name. So no token admits a name that is an IP address or a member's.

## Renewal

A member sees each host's certificate with its heartbeat, and the agent already takes renewals from etcd. So the member renews at half life, and the agent has no new call.
A renewal keeps the key and the generation, so a revocation covers it even if the two race. A deleted host is not renewed. A member renews at most 16 a second.

The authority's folder learns of joined hosts from etcd, and enters only their serial numbers. If etcd is down it takes the operator's word for the name, since a revocation must always be possible.

## The drainer

A drain is directed by the command, which writes a cordon, events, a refusal's record and a turn at placing. Typed calls for those would have meant a second path through the
command. So the registry judges each write of a drainer's transaction against a short list, and adds the conditions under which its verdict still holds.

An agent cannot tell the groups of `drain --split` from `migrate`. The rule is therefore that a drainer moves VMs only off a host that is cordoned, or that the request cordons.
It may cancel or limit anybody's migration, since a drain with a deadline does. It cannot take a roll's cordon over, because it could then lift it.

## The port to 0.3.0

This work was taken out before 0.2.0, and came back without the drainer. Revocations had changed meanwhile: an entry now covers every key that was made before it, by the date in the certificate.
So a member's renewal keeps that date along with the generation, and a host that joins gets a date after the name's last revocation. Without the first, a renewal would have slipped past a revocation from an old copy of the folder.

The authority's folder no longer notes the hosts that have joined. `certs revoke` already takes any name that the fleet knows, and now those that have joined too. With the registry down it refuses such a name, and says how to go on.

Two faults that a reading had found are mended. A second `join` could hand back a certificate that had expired, and `join` made `agent.toml` readable by all.
