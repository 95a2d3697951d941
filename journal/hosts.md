# Retiring a host, and listing a large fleet

## Deleting a host

There was no way to remove a host, so one dead machine failed every later roll.

etcd cannot tell a dead host from one that is cut off, so the deletion has to be safe for both. It first takes the host's next incarnation, on the condition that
the host shows no sign of life. That is what a new agent does, so every write of the old one is refused by a rule that already exists. Only then is
it decided what would be lost. The incarnation, the tombstones and the claims on migrations stay in etcd, because a host that returns needs them to
end the VMs that were given up, and to learn how its last migrations ended.

Deleting a host whose agent runs, as Kubernetes allows, was rejected: systemd would start the agent again, and it would rejoin with no cordon.

`--force` gives up what the host itself has. It does not decide a migration whose other host is alive. A source that waits for a dead destination's word holds the only
copies of VMs that etcd gives to that destination, and giving those VMs up would have ended copies that one `vm revive` can save.

## `vm list` at 40,000 VMs

It took 2.1 s, because it opened a TLS connection to each of 1,000 agents, at 7 ms of processor time each. gRPC 1.51 has no way to share
that work between channels. So agents now publish a *roster* of their VMs that are at rest, as they already publish their figures, and a listing that spans over 256
hosts asks only about the VMs that are in no roster. Smaller listings still ask every agent, since a roster may be half a second behind.

A roster of 40 VMs is 1.8 kB. Writing it whenever the steps changed, at the figures' interval of 10 s, would have added 650 MB an hour to etcd's history at 1,000 hosts. So
steps alone cause a write only every five minutes.

With the keys of 1,000 hosts and 40,000 VMs planted in one etcd member, in plain text and on a busy machine, `vm list` took 0.58 to 0.63 s in three runs, and `host list`, which
now reads the rosters too, 0.09 s. The profile has no peak left. This has not been measured on a real fleet.

## Redis Cluster clients

redis-py's `RedisCluster` needs `INFO`, `COMMAND` and `CLUSTER SLOTS` to connect. A guest's redirection always names slot 0, so that client retries at the old address until, at the
tenth try, it asks that address for the whole layout. An old address therefore answers those three commands instead of redirecting them.

Naming the key's own slot would save nine round trips. But the outside interface fixes the 0, and the client would then move one slot at a time, and be stranded
with the rest when the old address closed. Listing the old address as a replica would let the client find its way back after an abort, but from reading redis-py 4.3.4, a
recall and a second loan would then leave it with no primary. Neither was built.

## A dry run that gives way, and what it showed of the simulator

A dry run holds its VMs as a migration does, so a real drain used to fail on it. Now the real one cancels it, and waits for the VMs. That let seed 8146 start a drain which had
been turned away before, and the judge then reported a parted group. A guest had died on the destination, the link was reset, and the destination began to list the others, as it should.
A new link came up while the list was on its way to etcd, and the judge looked at the link only when the list landed. It now also asks whether that link was dialled after the
destination had begun its call on the registry. A list that is begun while the link is up is judged as before.
