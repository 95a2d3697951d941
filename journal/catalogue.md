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
