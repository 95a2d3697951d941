# The server before etcd

**Problem.** Debian's etcd does not check nested transactions, so a viewer could write any key. It read the list of revocations only at a handshake, so each
name needed a user for every generation, and each new certificate needed `etcd secure`. Hosts' permissions could only be fixed ranges of keys.

**Decision.** A registry on each member is the only way to etcd (`src/registry/calls/server.h`). The last commit with etcd's users and roles is f4877fe.

## A service of our own

| option | why, or why not |
| --- | --- |
| Speak etcd's API, and filter it | `etcdctl` would go on working. But a client could not tell a registry from a bare etcd, and an old agent would be served. Ordered reads are disguised writes there, which a filter must recognize. |
| **`proto/store.proto`, which mirrors `Store`** | A bare etcd answers "unknown service", so the client says what to do. `ordered` is a flag, which the registry clears for a viewer. There is no failure branch or ranged delete to check. |

I took it that a transaction with no writes and no such flag leaves no trace. A test that counts Raft's entries showed otherwise: 200 nested reads by a viewer added 200,
since etcd logs every nested transaction. So the registry makes plain reads of a viewer's parts.

## Revocations

| option | why, or why not |
| --- | --- |
| Poll, or watch | A member that is behind serves a revoked caller. |
| Add a condition on the list's revision to every transaction | No round trip, and atomic. But it covers neither leases nor snapshots, takes one of etcd's 128 operations, and makes a failed condition ambiguous. Not built. |
| **Look before each call** (`lookout.h`) | One rule for every service. The look is a transaction with one condition, and calls that arrive together share it. |

An independent check found that the first look could be stale: etcd answers a transaction that has no operations from the member's own copy, without asking a majority.
So every such transaction now reads a key that is never written.

A call never shares a look that began before it did. One gap is left: etcd 3.4 can answer a read from the past just after its own process was paused.

The look also keeps a frozen etcd from using up the registry's threads. Once a look has failed, one caller waits for the next, and the others are refused at once.

## Back-off

A renewal that was unanswered for a second dialled a new TLS connection, every second, so a slow member got ever more handshakes. Now pauses, repeats and
those dials all back off, and every wait is drawn from its upper half. The first round over the members, and the calls that guests wait for, keep their pace.

I thought that this would be enough, and it was not. In a model, 600 clients each renewed a lease every 2 s and read a key every 4 s. Three members shared one core, and were frozen for 10 s.
The machine had a load of 60 to 110 on 32 cores, and that core was not reserved, so these single runs show only the kind of behaviour.

| clients | the first renewal after the thaw |
| --- | --- |
| Dials back off from 1 s to 30 s | None in the 22 s that were left. |
| A handshake may also take 30 s and not 4 s, and only a connection that is up is dialled round | After 30 s. |
| The second such dial also waits for 4 to 8 s | After 20 s. In this run the members were overloaded before the freeze. |

A handshake costs a member 2.2 ms of processor time, and a call 0.6 ms, its look included. A client that gave up after 4 s joined the queue again, so the queue
never shortened. The longer patience does not slow the healing of a cut, since gRPC's `TCP_USER_TIMEOUT` ends an unanswered connect by itself.

**Still open:** recovery from such an overload is slow. Hedging makes every client dial all three members, and a member spends a thread on each call that waits.

## The upgrade

etcd's access control can be turned off only by a user with the role `root`. Those users have no passwords, the socket carries no certificate, and the registry lacks the operator's key.

| option | why, or why not |
| --- | --- |
| Turn it off before stopping the bare members | A port is then open on which any host can write any key. |
| A second socket with TLS, and a throwaway authority | It works on paper, at the price of another listener and three files. |
| **A JSON web token**, signed with a key that the member gives its own etcd | Ten lines, and one flag. The registry uses it when an operator asks. |

Turning it off opens nothing. The registry serves only once the key `/caravan-format` is there, which it writes itself if etcd is empty. So the command can be cut short and repeated.

The first version had two races, both found by reading. The call is hedged over the members, so a slow one could still be checking when another had opened the data, and would drop a
new tombstone, which has no signature. And the member that answered first might not be the one that had dropped a key. So each erasure is now conditional on the mark's absence, and leaves a note.
