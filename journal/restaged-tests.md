# A second reading of the tests that were restaged

A test whose staging races may be replaced, but only by one that is as strict. An AI model that had written none of these changes read each
beside the test that it replaced. Its verdicts are model-labelled, and come from reading unless a row says otherwise.

| test | what changed | verdict |
| --- | --- | --- |
| `test_a_takeover_that_waits_for_the_registry_does_not_cost_the_other_vms` | It is `test_a_source_takes_back_what_a_destination_has_saved_beside_its_own_vms` now, since a shutdown [no longer waits](bug-shutdown-in-a-commit.md). | Stricter. The host's own VM must still be saved and resume. The agent must now end by itself, and the moving VM must run too. `tests/sim/stopping_test.cc` holds an agent that is only stopped to its wait. |
| `test_refusal_sweep.py`, dbefce26 | The tracer leaves after 30 s if it has refused fewer than five calls. | A little looser, and only for a command that has taken 30 s. A slower round of refusals would now pass, and the remaining chores meet no refusal. The limit of 60 s and the assertions stand. |
| `assert_no_leaks` and `store_bytes`, 94b5b3ea | They wait for each agent's answer, and take the templates from it. | As strict. Every frame must still go back. |
| The fault tests that strike at `lent`, 973e21a0 | They strike at the audit if no guest was lent before it. | A little looser. A relay that never lent early would pass them, and the trickle would then meet only the audit's loan. `test_one_stream_stalls_and_then_a_cut_hides_it` still needs the early loan, for `postcopy`. |
| The fault tests' clients and last checks, 973e21a0 | If the source is silent, clients also learn addresses from a listing of the destination alone. The last checks run side by side. | As strict for the VMs. The limit no longer includes a listing's wait for the silent host. |
| `lose_etcd_before_leave`, b18a1651 | The members are frozen, the source goes on, and then they are killed. | As strict. The outage is counted from the freeze. |
| `Host.copies`, 670f1fa9 | It waits for the host's figures. | As strict. |
| `hasten`, 90914248 | It accepts a drain that has committed meanwhile. | As strict. Its callers still prove that they acted in mid-drain. |
| `test_vms_leave_by_priority_and_go_on_after_the_deadline`, d8a66cee | The first VM must be in time unless the dry run's own rate and round trip need over 30 s. | Looser where the dry run reports under about 180 kB/s, so one that measured far too little would pass. |
| `on_terminal`, d8a66cee | The command gets the default signals. | As strict. |
| `test_a_refusal_stands_though_its_source_could_not_record_it`, 9e4626bc | A full pipe keeps the command from ending until the refusal is on record. | A little looser. It no longer shows that the command waits for that write by itself. |
| `fill` in `test_member_upkeep.py`, 9e4626bc | It writes smaller values. | As strict. It ends at the same line of the log. |
| Four tests of real guests, 2c2e08ca | A process is killed while both agents stand, or while its guest is known to be away. Clients wait longer for ARP. | As strict, with the same assertions. The kills no longer meet a running peer by chance. |
| `Turns`, 18bcad1a | The number of guests that warm up goes by the processors. | As strict. It states the new rule as exactly as the old. |
| `test_systemd.py`, 0571809c | Each test builds the package that it needs, lightly compressed. | As strict. The tests install the same files, though not from a package that is compressed as a release is. |
| `test_a_full_destination_with_leave_keeps_its_guests_and_the_resident_waits`, 968730e4 | The source stands during the strikes. After 5 s it is cut off from etcd until the destination has listed. | A little looser. A source that called its guests home needlessly after those 5 s would no longer be seen. The assertions stand. |

## A slow leader that etcd replaced first

`test_a_leader_with_a_slow_disk_gives_way_and_is_named` failed in a whole run of ee531277, while over half of the processors' time was being stolen. Its syncs are delayed by 0.8 s, and etcd elects another leader after a silence of 1 s.
The logs show such an election about a second into the fault, so the member had no lead left to hand over. The slow member was named, as it should be.

If etcd's election comes first, the test now stages the fault once more, with the new leader. The delay and the assertions are as they were, and no failed assertion is tried again.
A second reader found that a little looser, since a member that hands over only every second time could pass. The limit of two stagings is theirs.

## An abort that was read before its reason came

`test_a_drain_without_a_link_gives_way_to_another_and_a_paused_one_does_not` failed in the same run, under the address sanitizer. Its thawed source ended with "b has aborted", which is what it says when it reads the abort in etcd before the destination has answered its dial.
Release 0.2.0 has that race too. It is [open](open.md#a-report-is-untrue), since the report is right but lacks the cause.

The test now holds etcd still until the source has heard the destination, and keeps its assertions. It passed 20 times of 20, and 10 of 10 under the sanitizer.
A second reader found it narrower, since it no longer thaws that source while etcd answers.
