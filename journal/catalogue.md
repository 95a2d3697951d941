# Members answer from memory, and write in batches

**Problem.** On separate machines the registry coped with 2,500 hosts. With 5,000, a restart of the agents gave up 2,770 live hosts, and with 10,000 three quarters of a wave of drains failed.
No member was over 55% busy. Each call went to etcd three to seven times in series, and seven in ten of the log's entries only read. A drain of one site read every host, which is 18 MB at 10,000.

## What a member keeps

| option | why, or why not |
| --- | --- |
| An index in etcd for each label and template | Each is one more write in a commit or a registration, and must be built for older data. It does nothing for the hosts' calls. |
| The member reads etcd and filters | It saves the network, but not etcd. For each page of a range, etcd 3.4 walks all the rest, and a review measured 14 s of its processor for 400,000 VMs. |
| Decoded hosts and VMs, with a call of their own for listings | This was the first catalogue, which 52777e92 took out. It serves only listings, and a command that meets an older member fails. |
| **Every key, with half a minute of history, behind the same `Store`** | Every read in the registry is served without a change to its code, and so is the heartbeats' watch. It costs memory, and a whole read at the member's start, during which etcd answers. |

A listing of hosts is an ordinary read with a hint, the `HostPick`. A store may ignore that, since its caller filters the answer again. So there is one path for a new member, an old one and the simulator.

## How fresh a read is

A read first asks etcd for its revision, and waits until the copy has come that far. etcd 3.4 can answer a plain read from the past just after a pause, so the barrier of an `ordered` read still goes through the log.

| option for that barrier | why, or why not |
| --- | --- |
| A plain read, trusted if the member has not stood still | It rests on a clock, which stops with a virtual machine. Conclusions from absence must not. |
| Ask a majority for their term | That is a part of Raft, written again. |
| **The log, once for a call, shared by the calls that come together** | Nobody can tell when within a call its reads were made. So one barrier or one write of its own, after its arrival, covers all of them. |

A compaction drops the erasures of its own revision without a word to a watch that lags. So before the copy takes changes that come late, it checks that its revision has not been compacted, and is otherwise loaded afresh.

## Writes

Writes that gather while two are under way go as the parts of one transaction, if none touches a key that another writes. A commit, a leased key and a large write go alone.
etcd 3.4 does not count a nested write against its quota, so a batch carries a write in the branch that is never taken.

## Ranks

Heartbeats with news may hold 192 of a member's 768 threads, and calls of the lowest rank 320. Beyond that a call is told at once that the registry is busy, so the steps of a commit always find a thread.
A queue of calls without threads needs gRPC's callback interface, and so another way to vet callers than `ApiServer`'s, which goes by the thread. It was not built.

## What it gained

Counts for one real agent and a lone member, which `test_large_fleet.py` prints if it fails. The earlier ones are a review's, with three members.

| entries in etcd's log | cc9486b8 | now | goal |
| --- | --- | --- | --- |
| A restart, alone | 31 | 15 to 16 | 3 |
| A drain, alone | 73 | 26 | 12 |

That is about one for each call, so what is left is the number of calls.

A busy machine of 32 cores cannot answer these questions, so they go to separate machines: do 10,000 hosts start, restart and outlast a standstill of the members in the time that is wanted, and do 1,000 drains at once all commit?

[bench/fleet.md](../bench/fleet.md) has the answers. The copy, the batches and the ranks were measured only together. In the first start, 220,000 calls made 840,000 reads from memory, and 78,000 to 98,000 entries in the log.
No etcd used over 1.5 cores in any case that was sampled. A wave's drains took about 34 entries each, and a restart of all agents 2.4 each.

## What stood in the way

**New connections.** A member at rest finished 550 to 900 handshakes a second. Under load its queue of connections was full at 4,096, with thousands in it whose callers had already left, while it used 2 to 3 of its 8 cores.
A host that waits for a second dials the next member, so a restart asks for up to 30,000 handshakes where 10,000 would do. That recovery took 77 s, and members wait only 30 s for a crowd.

At one look, 550 threads of a member waited at one address on the main thread's stack, probably for the shared look at etcd's revision. gRPC serves the socket to etcd by the same poller as the hosts' 10,000 connections, which would explain that.
At another, calls waited for `ApiServer`'s turn to decode, whose holder waited for `ApiConnections::ration` to look at every new connection. Neither cause has been proved by a change.

What went wrong in the runs:

- The first wave ran 100 placed drains at once on each machine of hollow hosts. Seven of the ten machines could not answer within 1.5 s, so it measured the test bed. On the other three, all 300 committed.
- The second wave overloaded the members for over two minutes. The first guess was the comparison of their data, which fell in the same second. In a later run that passed with hardly a late heartbeat.
- Loops of idle priority on the members' machines, which had helped an earlier review, made the first start about twice as slow.
- In the first wave a leader whose writes took 274 ms gave up the lead, for no fault of its own. That took 0.1 s.

[overload.md](overload.md) tells what came of the first two of these ideas, and [registry-goals.md](registry-goals.md) what is left:

1. Have a host that is still shaking hands wait for its own member, and resume TLS sessions. Drop a queued connection whose caller has left. Wait for a crowd for as long as it keeps returning.
2. Take `ration` and `sweep` out from under the lock that every call needs, and give the calls to etcd a poller of their own.
3. Make a host's start one call, and a drain's fewer. A call costs one entry in the log, so only that reaches the goals for one that is alone.
4. `vm list` spends its time in the command. 52777e92 took out a quicker table, quicker JSON, and rosters that are fetched side by side. With any rule, a drain still reads every VM, and a roll reads every host.
5. `MemoryStore` should keep its keys in a `KeyHistory`, whose logic it repeats.
