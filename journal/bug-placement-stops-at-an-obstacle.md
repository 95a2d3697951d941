# Placement stopped at the first obstacle

An independent check of drains found these nine cases, and a review found the agent that waits to stop.

| how it showed | the cause | the fix |
| --- | --- | --- |
| Every drain chose a neighbour behind a wrong MTU, and was refused after 30 s. A split that was refused so left its host cordoned. | A migration that was suspended before its first link counted as admitted. | The command waits until the destination has answered. |
| A drain that began during a cut was refused after 3 s. | Only the simulator's network gave the code that led to the wait. | A connection that times out, or finds no route, is waited for too. |
| A large neighbour that refused hid every split. | The split was planned with that neighbour, which got all the VMs. | One loop offers whatever has no host yet to those that have not refused, whole or in parts. |
| A split moved a group and left its host ready. | The command cordoned once every group had answered. | The agent cordons as it does for any drain, when a part is admitted. A VM that is moving already stops the split before it starts. |
| A host without `caravan-guest`, or whose agent waited to stop, was `ready` and drew drains. | Nothing looked for the program, and only admission knew of the stop. | One check serves admission and the host's figures. Such a host is `closed`. |
| A plain drain found no room where `--to` did. | Hosts did not publish the frames that would give way. | They do. Placement counts them, but prefers a host where nothing has to give way. |
| A dead VM of a `--stay` rule kept its host from a drain. | Rules counted lost VMs, and `--except` did not take them. | Rules leave out what `vm list` calls lost, and `--except` takes it. |
| A split parted a VM from its clone, though another fitted. | Sets went to the first host with room. Room for growth could also outweigh a family. | Divisions that part no family come first, and a search goes back on its choices when the first fit fails. |

The script of the last case had come to pass by chance. A comparison with brute force showed that the defect was still there: of 2,000 small random sites, 376 parted clones without need, and 70 got no split though one fitted.

## Waiting for a neighbour, or passing it over

The guide promises both. To wait `--resume-within` for each silent neighbour in turn is simplest, but a source behind a wrong firewall would then try a site of 100 hosts for 50 minutes, and every drain
beside one bad path would lose 30 s. To cancel a suspended offer would race with its admission, and record an abort. So the command asks the agent not to wait while other neighbours remain.
The silent ones get a second round, in which only the first offer waits. Neither of the other two ways was built.

## What it cost

- A drain to a host whose data port drops packets is refused after `--resume-within`, where it took 3 s. So is its dry run. Each silent neighbour that is passed over costs 3 s, and leaves a refused migration on record.
- A split no longer parts clones to leave more room for growth. It warns of the tight fit instead.
- The search is bin packing, so it is bounded. It tries every way for ten VMs and four hosts. Beyond that it can miss a split that only just fits.
- A command that a rule seems to forbid first asks the two hosts' agents which of those VMs are lost. A plan of the whole fleet asks only hosts that have reported a loss, so it is a second or two behind.
- A host whose program is there but fails to start is still `ready`. A drain to it aborts, and says why.

## The tests

`test_obstacles.py`, `test_a_group_without_a_link_gives_way_to_a_drain_that_has_nowhere_else_to_go`, `test_a_lost_vm_keeps_no_other_on_its_host`, `test_nor_does_it_keep_another_away`, `test_meanwhile_it_takes_no_vm`
and `Split.IsFoundIfAnyFitsAndKeepsClonesTogetherIfAnyDoes`.
