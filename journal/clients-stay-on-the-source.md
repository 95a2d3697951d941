# Clients stay on the source until the commit

## The problem

A lent guest's clients were sent to the destination, which held each reply until the source had its checkpoint. When the loan ended they were sent home again. Three bugs followed from that.

- Behind a deep queue a client waited for over a second, or lost its connection. [A destination that holds the client cannot avoid both](bug-slow-link-ends-loans.md#what-no-protocol-can-do), since it does not know what the source has applied.
- A connection that had been told `MOVED` could run nothing more, so [a recall cut a pipeline short](bug-recall-closes-a-pipeline.md).
- Writes waited on two hosts, so [their order](order-of-writes.md) needed a rule for pages that had been written elsewhere.

## The design

The guest's process on the source keeps its connections. It parses, refuses and orders requests as it does at home, and in place of executing one it appends it to a queue in shared memory (`guest/waiting_room.h`).
The agents copy that queue's bytes to the destination (`forwarder.h`), whose guest executes them in order. Each checkpoint has the replies to the requests whose effects it has. The source applies pages and replies as one, by its redo log.
So a request is either answered and in the source's copy, or has left no trace there. No timing comes into that.

| what happens | what becomes of a request that is forwarded and unanswered |
| --- | --- |
| A recall, an abort, a cut, a dead destination, a take-back after the commit | The guest executes it at home, before later writes to its page. |
| The source's agent dies before the leave | The same, once the next agent has brought the guest home. |
| The source's process dies | Its connection has died too. The next process drops it, or skips its reply. |
| A new link, while the guest has leave | Both streams are repeated from what the peer is known to have. Offsets make that harmless. |
| Its client gives up | It keeps its place in the one queue, so it cannot land on a later write. |
| The commit | The destination closes the queue as it takes the guest over, and sends the last replies ahead of its word. The source answers `MOVED` to all the rest, so a pipeline is executed up to one request. |
| The source reads the word in etcd first | It keeps the link open until the last replies have come. |
| The leave is given, and then the link or the source's agent dies | If the guest is not home 2 s after its lease, the process closes the connections that wait, and answers `MOVED` to new requests. |

The destination's copy closes every connection until it is a resident. So `vm show` gives the source's address for as long as the loan lasts, and the destination's `pid`.

The source sees every client's wait, so one rule keeps P4's second: it recalls a guest whose request has waited 600 ms, and grants no lease that would outlast 900 ms of that wait.
`clients.cc`, `homecoming.cc`, the last receipt, held and retracted output, and `written_elsewhere_by` are gone.

A guest of 0.1.0 or of 469a55b7 has a region with no queue, so it has no `Lending`. Its group is handed over without a loan, as from a full source, and its clients are sent on only after the commit.

## The options

Only the design above was built.

- **To stop forwarding at the leave** would need no last replies. But every client would wait for two writes to etcd, and hosts in doubt could not keep their guests serving.
- **To send clients on at the leave** would keep all of the old code, for aborts after it.
- **Never to send clients on in doubt** would strand them for as long as the source has no agent, though the VM runs. It is for this case that a connection which was told `MOVED` still runs nothing more.
- **One connection at the destination for each at the source** would bring the ordering of writes back to two hosts.
- **To keep the old loan for old guests** would keep all that this deletes.
- **To put the queue in the region's spare 31 KiB** would let an earlier agent adopt new guests. But it would hold three pages each way for each round trip.

## Wrong guesses

- We first had a guest that came home execute the queue strictly in order. On a full source, one write that needed a frame then held up every read (`Loan.ASourceThatRunsOutOfFramesKeepsEveryWriteThatItAcknowledged`). Such a request now holds up only its connection and the writes to its page.
- Releasing held output had happened to wake a guest whose faults were dropped as it came home. Without that, a guest that was handed over without a loan could sleep for good. `drop_faults` now rings.
  11 of the first 3,600 seeds failed before these two were mended. One of them, with "does not run on its source again in time", was not traced, and has not come back.
- We expected a recall to be enough for clients that ask for more than the link carries. But each recall voids the audit, so such a drain never ended. To slow such clients down was wrong too, and [the drain now goes on without loans](bug-clients-swamp-a-loan.md).
- We expected the code to shrink. `src`, without its tests, has grown by 250 lines.

## What it costs

These are the simulator's figures for `lumenfield` at 1/512, with seeds 1 to 3. "Before" is 469a55b7. Nothing has been timed beside f4877fe.

| link and mode | time over the floor, before | after | worst stall in ms, before | after |
| --- | --- | --- | --- | --- |
| 1 Gbit/s, 1 ms, `auto` | 1.028 to 1.035 | 1.036 | 9.1 to 9.9 | 8.2 to 8.5 |
| 1 Gbit/s, 1 ms, `postcopy` | 1.021 | 1.020 to 1.022 | 11.5 to 13.3 | 7.9 to 11.8 |
| 400 Mbit/s, 30 ms, `auto` | 1.111 to 1.118 | 1.111 to 1.113 | 75.9 to 91.0 | 75.4 to 83.0 |

**Clients' traffic now crosses the drain's link.** These figures are from the first version, which charged it to `--bandwidth`. Here `redis-benchmark` kept 200 requests open to each of two real VMs during a post-copy. These are single runs at a load of 100.

| requests | link | seconds, before | after | another client's longest silence, before | after |
| --- | --- | --- | --- | --- | --- |
| Writes of 1,000 bytes | 20 Mbit/s | 5.0 | 10.2 | 0.09 s | 0.39 s |
| Reads of a page | 20 Mbit/s | 5.0 | 6.4 | 0.03 s | 0.62 s |
| Reads of a page | 5 Mbit/s | 5.1 | 9.5 | 0.05 s | 0.87 s |

There are other costs.

- If the link or the source's agent dies between the leave and the last replies, and the commit wins, the connections that wait are closed after about 2.5 s. Those clients used to be at the destination already. This is the old proof again, now confined to the commit.
- A client learns the new address only by asking after the commit. If the source loses power at once, it must look the VM up.
- If the source's process is stopped or killed during a loan, its clients wait or lose their connections, as they would with no migration.
- The first drain of old guests has no loan, so it stalls them as a full source does.
- The queue can take 512 KiB for each VM, outside the cap, and is not given back until the VM leaves.
- The wire protocol's version is 7. An earlier agent cannot adopt a guest that this one has made.

## The state of the work

It was built on 469a55b7, as the commits up to d837e46c, and landed as e8481731. A lent VM's `address` is where it answers, so it is the source's.

### What was run on d837e46c

The machine's load was 70 to 180. An asterisk marks what ran before the last change to `src`, which is the limit of four requests.

| what | result |
| --- | --- |
| `explore_test`, which now follows a forwarded write to its reply, its `MOVED` or its execution at home* | All 13 pass. `AWriteAcrossTheCommit` passed three faults in 8.3 million worlds, and is set to two. |
| `sim_test` | All 526 pass, with the three `HeldReply*` tests that were expected to fail. |
| Seeds 1 to 12,000 with `--all-paths`*, and 20,001 to 21,000. Clients now pipeline, give up and reconnect, and no request may break without a leave. | 11533 and 20057 fail: a lying host's `record_events` changes or erases another host's event. That is in the registry, which this work does not touch, and was not traced. |
| Seeds 1 to 400 with `--random-planner` | None fails. A run of 900 was cut off after 90 s, with no result. |
| `outcomes_test`* | 75 of 76 passed. `LumenfieldOnALongLink` no longer showed its defect, and its mark was removed. |
| The unit tests of `process` and `guest`, and of `abi`*, `migration`*, `protocol`*, `boundary`* and `hostile_peer`* | They pass. |
| `test_client_order.py`*, `test_clients.py`, `test_crashes.py`, `test_audit.py`, `test_addresses.py`, `test_commit_each.py`, `test_sharing.py`, `test_suspension.py`, `test_standstill.py`, `test_documents.py` | They pass. The three new cases that cross a recall or an agent's death fail on 469a55b7. The five new cases passed 20 times of 20. |
| Guests of 0.1.0* (a new test in `test_upgrade.py`), and of 469a55b7 (by hand) | They drain with no loan and no broken request, and are lent at their next move. |
| `faults/`: `test_endings.py`*, `test_resuming.py`*, `test_restarts.py`*, `test_addresses_of_hosts.py`*, and every fourth of `test_faulted_drains.py` | Six cases of two tests failed, and pass with the changes below. The others pass. |
| The recorded check*: 7 plain trials, and 3 with churn; 231 migrations, 328 faults, 2.2 million requests | Promises 3, 4 and 58 hold. One trial broke promise 53, by orders that timed out and took effect. |
| `deep-queue-breaks-a-lent-vms-requests`*, staged by `vms_lent` | No request broke. |

### Tests that were changed, for a second reader

- `test_a_source_may_lose_power_as_soon_as_it_says_committed` now tells its clients the new addresses, by the second cost above. One listing, with the source off, must have every VM running on the destination.
- `test_a_lent_guest_serves_nothing_after_its_lease` wakes the destination's process with a forwarded write in its queue, and looks for that write in the destination's memory.
- The tests of damage ask at home whether a reply was made on loan. `UndoneWrite.*` kills the source's process, or the write would be made again.
- Tests of held output, of the last receipt and of clients that the destination sends home are gone with their code. `LentRequests.*` and `AcrossTheCommit.*` take their place, and that of `Order.KnownDefectAPipelineThatArrivesOneByOneAcrossARecallIsAnsweredToItsEnd`.

### What is not mended

- A connection that was sent on in doubt, and whose guest is then taken back, is still made to connect again.

### Independent checks that wait for `MOVED` during a loan

These cannot be staged as they are written. The project has its own test of each situation.

| check | our test |
| --- | --- |
| `deep-queue-breaks-a-lent-vms-requests` (K45, K46) | `HeldReply*` |
| `cluster-pipeline-is-reordered-by-a-recall`, and an abort that breaks requests (K92) | `test_a_pipeline_is_answered_in_order_across_a_recall_and_an_abort`, `Homecoming.*` |
| `transaction-runs-behind-a-moved-multi` | `test_no_client_gets_a_part_of_a_transaction_executed`; a recall sends no `MOVED` |
| `given-up-write-lands-last-after-a-loan` | `test_a_write_that_was_given_up_on_its_way_does_not_land_on_the_next` |
| The first four of `clients:`, with a cut, a frozen or dead agent, or a short stall | `test_and_across_the_death_of_an_agent`, `Homecoming.*`, and the seeds, in which no request may break without a leave |
| `rest:`, a member with an old or empty disk | `test_old_disks.py` |
| `rest:`, damage that is found or repeated | `test_audit.py`, `Damage*`, `LateDamage*`, `RepeatedCheckpoint*` |
| `rest:`, a destination in doubt | `test_monitoring.py` |

On d837e46c, the first two, the transaction and the first three of `clients:` held once they were staged by `vms_lent`.
