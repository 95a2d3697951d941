# Independent checks of rolls, placement and the new loan

Three checks took 5c93c53e for about an hour each, and moved to the new loan when it had been merged. Three more then tried to break the fixes. The machine's load was 60 to 150.

| part | what was run | finds |
| --- | --- | ---: |
| The record, against all 88 promises, some in part | 62 trials, with 1,712 migrations, 2,861 faults and 15 million requests | 2 |
| Clients and connectors | 91 migrations under five kinds of client, 44 faulted drains under the metrics and the page, and the alerts | 7 |
| The operator's tools | 79 episodes of members' faults, 2,500 orders around restores, and 6 interrupted upgrades | 10 |
| The fixes for rolls | About 80 rolls under faults, and 89 dry runs beside their rolls | 8 |
| The fixes for placement, templates and stamps | The known cases, and about 15 variations of placement | 2 |
| The fixes for the engine and the loan | 164 migrations on long and lossy paths, and 500 operations on pages that were no longer shared | 5 |

No check saw an acknowledged write lost, or a VM run twice without `--force`. Two finds destroyed a template's last copy, and both are mended. [open.md](open.md) has what is still open.

The record's check gained 34 drills, which are now in `tests/check`. It corrected four judges that had raised false alarms, and a second reader agreed.
It did not judge hostile hosts, other versions of the protocol, the package, the alerts or the page.

## The changed tests

Somebody who had written none of them read these.

| test | verdict |
| --- | --- |
| `test_roll_limits.py`, `test_lost_answers.py`, `roll_test.cc`, the tests of damage, `UndoneWrite.*` and the test of a lease | As strict. |
| `RunningAhead.TheOthersRunInTimeIfTheSourcesAgentHasDied`, and the exploration's P8 | Stricter. |
| The judges of ending a copy, in the exploration and the simulator | Looser with cause. A whole group may now end together. |
| `test_random_rolls.py` | Looser with cause. A roll may name a VM that it has put beside one which an operator moved. |
| Any slot in `MOVED`, and the test of a source that loses power | Looser with cause, by the design. |
| `test_a_commit_outlives_the_member_in_use`, and the destination that is killed as its commit wins | Looser with cause, since the source now takes its VMs back sooner. |
| `Stopped.AGuestGoesHomeAloneAndIsLentAgainOnlyOnceItsProcessRuns` | It has the same limit, but freezes its guest between two steps. |
| The simulator's judge after a restore | It now reads and checks the hosts' words in etcd, as it does otherwise. Seed 8176 had failed on a true word that it did not see. |
| The recorded check's choice of a VM to strike | Looser, and still open. |
| The drill `lease` | Looser. It no longer shows that nothing is executed past a lease, which `test_a_lent_guest_serves_nothing_after_its_lease` does. |

## What nobody has tried to break

The mends of what the last three checks found, the last replies on a new link, an agent that stops at the commit, the queue of dials, and the redirection after a long doubt.
