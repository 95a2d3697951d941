# Strangers, viewers and hosts could use an agent up

An independent check of 411e67d reported it.

Each of these had no limit, or one for each request where the agent needed one for all of them. [security.md](../docs/security.md#what-others-can-take-of-an-agent) lists the limits.
The tests are in `test_exhaustion.py`, unless they say otherwise.

| case | how it showed, and why | the fix | the test |
| --- | --- | --- | --- |
| `security:stranger_takes_an_agents_memory` | 3,000 unfinished handshakes took over 600 MiB. gRPC accepts any number, and waits two minutes for each. | The agent accepts connections itself, and cuts those that are too many or too slow. | `test_strangers_keep_only_so_many_connections_to_the_api`, `ApiConnectionsTest.*` |
| `security:one_http_request_takes_an_agents_memory` | The HTTP library keeps any number of headers. | It reads through a stream of ours, which has a length and a deadline, and its queue is bounded. | `test_an_http_request_cannot_go_on_for_ever` |
| `security:host_takes_many_times_anothers_cap` | Each offer could have tables as large as the cap. | One allowance covers all offers, and the VMs that are there. | `HostilePeers.TheTablesOfAllOffersTogetherAreBounded` |
| `security:viewer_takes_an_agents_memory_and_lock` | A request could have 256 MiB, and a VM was described as often as it was named. | Requests are short, and names count once. Requests take turns at being decoded. | `test_a_viewers_request_is_short_and_names_each_vm_once` |
| `security:viewer_takes_an_agents_threads` | Each open call has a thread. | Viewers share 128 calls, and the API has 768 threads. | `test_viewers_hold_only_so_many_threads` |
| `security:viewer_fills_etcd` | Viewers could write the key whose erasure sends a read through etcd's log. | They may write nothing, and their reads are plain ones. | `SecuredEtcd.AViewerMayWriteNoKey` |
| `security:revoked_host_keeps_templates_from_others` | Fetches at 1 bit/s held all four places for days. | The holder checks the rate, and one host gets two places. | `test_a_template_is_not_sent_at_a_crawl`, `test_one_host_cannot_take_every_place_for_sending_templates` |

## What it cost

- A request to the API may have 4 MiB, where it could have 256, and may not be compressed. That [kept large scenarios from being applied](bug-large-scenario-refused.md) for a time.
- A host refuses a group once the tables of all its VMs would pass the allowance. That is 512 times the cap in VMs' sizes, and at least 128 GiB.
- What a viewer reads can be stale just after a member of etcd has stood still.
- An existing etcd keeps the viewers' grant until `caravan etcd secure` is run again. After that, a viewer's earlier command line fails.

## A flood of the API

We knew of this, as what the first fixes had left open.

Whoever had a certificate could send requests that were never whole. In a trial with three connections the agent grew by 512 MiB, and an operator's call failed, since gRPC has one allowance for all callers.
The agent now asks the kernel every 10 ms how much each connection that is not an operator's has sent, and cuts the largest while they come to over 32 MiB (`test_a_viewer_cannot_fill_the_apis_buffers`).
That costs 100 wake-ups a second while such a connection is open, and an honest viewer is cut, and connects again, after some 100,000 calls.

## What is left

An operator can still flood the API, and could as well delete every VM. One request at a time can take some 200 MiB while it is decoded, before gRPC says whose it is.

etcd 3.4.23 does not check nested transactions, so a viewer who sends those can still fill it. Only a mended etcd stops that.

An independent check read the limits against the code and against the largest honest requests, and ran nothing. It found no honest use that meets them but the cost of the tables, which is given above.
