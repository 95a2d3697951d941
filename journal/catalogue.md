# Listings come from a member's memory

**Problem.** A command read raw ranges of etcd and filtered them itself. Only a selector with `site` had an index. Among 2,000 hollow hosts with 81,000 VMs, on a machine at a load of 170,
`vm list --limit 20` took 3.2 to 3.5 s, `vm list --selector site=s1` 3.8 to 4.5 s, and `host list --selector rack=r3` 0.8 s. Three quarters of the bytes under `hosts/` are rosters, which `host list` does not need.

| option | why, or why not |
| --- | --- |
| An index in etcd for each label and template | Each is one more write in a commit or a registration, and must be built for the data of 0.1.0. It does nothing for a whole listing. |
| The member reads etcd and filters | It saves the network, but not etcd. For each page of a range, etcd 3.4 walks all the rest, and a review measured 14 s of its processor for 400,000 VMs. |
| **Each member keeps a copy, and follows etcd** | Any filter is a scan in memory. It costs memory, and a whole read at the member's start. |

Only the third was built. It made the index by site needless, whose last commit is 5e9dee1.

A query first asks etcd for its revision, and waits until the copy has come that far. So it is as fresh as the plain read that it replaces. A member that is cut off refuses it, and nothing that decides a commit reads the copy.
The pages of one listing may be of different revisions. They go by name, so a VM that moves meanwhile is listed once.

The heartbeats' watch was opened afresh at each tick. etcd attends to a watch that begins in the past only every 100 ms, which each command would have waited for. So a watch is now kept for as long as it is read every few seconds.

The same look found that a host which fetches a template was told of all its holders, at five keys each. It now gets 64, with its neighbours first.

[ten-thousand-hosts.md](ten-thousand-hosts.md) has what this gained.
