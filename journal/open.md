# Known defects, and what was left alone

## Templates, and copies without an agent

- With `--commit each`, the template frames that arrived are indexed only when the whole migration has ended. A VM that has committed, and moves on before that, takes them along as plain shared frames.
- If two groups bring the same page of a template to a host at the same time, only one of the two frames is indexed.
- While a host has no agent, the frames of copies that have ended stay in its arena if any VM is left there, or if the arena is in a file. P5 says so.

## Rolls and rules

- A site with fewer spares than `--max-parallel` runs fewer drains, and no flag asks a roll to make more spares at the price of more moves ([rolls.md](rolls.md)).
- Rules are kept by the command line alone. A call to an agent's API is not checked, nor is a migration that began before the rule or the label. A command that stands still for over 5 s between its check and its start can lose its turn to another.
- A window limits only when a host begins. A drain, a hook or a refill's retry may run past its end.
- A refill that fails leaves two groups on one host. The roll says so, but still ends as done.
- If an operator changes a roll's options while a standby of another operator has become its runner, that runner stops, as it would for a forgery.
- Rolls that were stored by f70948f are under other keys, and are not read. End one before upgrading.

## Templates, hosts and the command line

- redis-py's `RedisCluster` follows a move, but not an abort, and its `PING` fails between a move and its next command with a key. See [hosts.md](hosts.md#redis-cluster-clients).
- A dry run ends for a real migration, but for its second or so it still holds its VMs against `vm pause`, `vm delete` and another dry run.
- `vm list` at 40,000 VMs was timed against planted keys, and not on a real fleet. The figures in `bench/fleet.md` predate the rosters.
- A deleted host keeps its certificate, its user in etcd, its reserved ports and its claims on old migrations.
- Between the destination's taking a VM over and the source's freeing its copy, `host list` counts it on both. That is brief, unless the link is cut just then.
- Fetching a template is not in the simulation, and no fuzzer plays a hostile holder. Real processes test a holder that dies or has wrong bytes, and a hostile fetcher.
