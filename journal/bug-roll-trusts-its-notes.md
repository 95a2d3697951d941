# A roll trusted its notes of which VMs it had put together

An independent check of rolls found these in 0.1.0. None lost a VM.

## How it showed

A site without a spare puts two hosts' VMs on one host, and parts them at the end with a refill.

| what the operator did | what came of it |
| --- | --- |
| Deleted as many VMs as had been brought | The roll skipped the refill, and exited 0. |
| Retried a host whose hook had failed | A second group had gone to the same host, and stayed there. The roll exited 0. |
| Accepted a host whose VMs fit nowhere | The roll was incomplete for good, and named VMs that had never moved. |
| Cancelled during the first hook | Nothing named the VMs that were together. |
| Deleted a VM, and made a namesake at another site | The refill fetched the namesake. |
| Nothing, but a VM had died earlier | Every refill failed. |
| Nothing, but the hosts had two sizes | The plan promised a refill of twice the host's memory. The other group would have fitted. |
| Resumed after a refill with `--commit each` had failed halfway | The host was no longer empty, so the rest of the group never followed. |
| Cordoned the fullest host | It took the only spare and yielded none, so the other VMs moved twice. |

## The cause

A host's record had a flag that its VMs were with others, and their names. The flag was set before the drain, and
several places then guessed whether it still held, one of them by comparing counts. The group that was to leave was
chosen at that time too, before anybody knew which host would be left.

## The fix

Before a drain onto a host that has VMs, the roll stores the uids of the VMs on both hosts. That is true whatever
happens next, so nothing corrects it. The schedule, the refill, the roll's ending, the report and the dry run all ask
one function which hosts have VMs of both groups now (`doubling.h`). The group that leaves is chosen at the refill, by
rules and memory. It goes to an empty host, or to one that has only VMs of that group. [The design](roll-doublings.md) has the options.

The runner converts the notes of 0.1.0 when it takes a roll over, and reports read them without that. Those have names
alone, so a namesake is told apart only if it is at another site, and a second doubling that 0.1.0 did not note stays
unknown.

A roll still splits no host's VMs. Its dry run names such hosts, and each fails with the `drain --split` that would
empty it.

## The tests

`test_roll_refills.py` has the cases with real processes, and `test_upgrade.py` has a roll that 0.1.0 stored.
`schedule_test.cc` has memory and cordons. `random_rolls_test.cc` plays 500 random fleets beside a second operator, and
compares 500 rolls with their dry runs. `test_random_rolls.py` does the former with real processes.

## The cost

Each drain reads what its destination has, and one that doubles up writes one more key. `fleet status` asks the agent of
a mixed host which VMs are lost. In a roll's JSON, `together` takes the place of `lodgers`, which stays empty, and
`refill_failed` is gone. No guide named those two. The time was not measured.
