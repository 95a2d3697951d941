# An outage of the registry failed a host, or cost a runner its roll

**Found by** an independent check of rolls. We found the second row while we mended the first.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A host that was back within a second failed with "its agent has not returned". | The registry's silence was taken for the agent's. | The wait counts only the time in which the registry answers. | `test_nor_does_it_count_towards_the_time_for_its_return` |
| With `--retries 0`, an outage as a drain began failed its host. | Any error used up an attempt. | The runner counts the calls that the registry leaves unanswered. If there were any, a step that failed is done again, unless its migration aborted or harmed VMs. | `test_an_outage_of_etcd_costs_a_host_no_attempt` |
| After 8 s without the registry, a standby took the roll from its live runner, and marked a host `interrupted`. | The lease lapsed in the outage, and the standby was quicker to claim it. | A standby that has met silence leaves the lease alone for 10 s. One that has only just started does so for 2 s, if a hook is running. | `RollWithARunner.IsNotTakenOverForALeaseThatLapsedInAnOutage`, `RollWithARunner.IsNotTakenOverAtFirstSightDuringAHook` |

The script of the last row had begun to pass, but its cause was still there. With the member frozen for 8 s, the standby took over in the first outage. With the fix it did not in five. Behind a proxy that held their calls up, neither build lost the roll in five outages, so it is a race that the runner can win.

**Cost.** A runner that dies in an outage is replaced 10 s later. A runner that alone is cut off for over 5 s is still replaced, since nobody can tell that from its death.
