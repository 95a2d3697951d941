# A roll knows its migrations

**The problem.** A roll had its own way to follow a drain. That had none of the command's limits, and took every open migration from the host for its own. It could not do better, since a source chose the id, and a runner could die before it had heard that.

| option | why not, or why |
| --- | --- |
| Store the id that the source answers with. | A runner that dies or stands still in between leaves a migration that nobody knows of. |
| Name the roll in the migration's record. | It tells whose an open one is, but nothing of one that is yet to be opened. That would need a second fence. |
| Store an id with the write that begins the step. | It saves a write. But placement makes several offers, and most spares make none. |
| The caller chooses each id, and a roll stores it first. | We chose this. |

We reasoned about the first three, and built only the last.

**The design.** `RollHost.migration` has the latest id for that host. The write that stores it is conditional on the roll's head, so it also shows that the runner is in charge and that the roll is not cancelled. No other starts for that host until that one has been seen to end, so one field is enough.

An id without a record is *forestalled*: a key is written under it, and the registry opens no migration that has any key. So whoever reads an id can always learn how it has ended, or see to it that it never starts. We first meant to write a final status of `refused`. That would lie about a migration whose record has expired, or which a restore has lost, and its agents would read the lie.

`fleet/verdict.h` has the limits and the verdict of both the command and the roll, and both ask `look_for_remains` whether the host is empty.

**Where a roll waits longer.** The command gives up on a commit that is unconfirmed for a second, and on a source that is silent for 30 s. That costs an operator nothing, but costs a roll an attempt, and frees a place under `--max-parallel` while the drain goes on. So at those limits a roll says what the command would, in its log and in `fleet status`. It then waits for `--resume-within` and 5 s more for the confirmation, and for as long as the registry hears the source. `--timeout` ends both waits. After a cancel it asks a silent source for 30 s.

We did not let a cancel write the outcome `abort` itself, though that would hold against a frozen source. Only the two agents write it now, and we had not shown that the protocol allows a third writer.

**Cost.** Each migration of a roll takes one more write of the roll. Each start takes one more read by its source, to see that the id is new. The look at an emptied host takes some four more reads. We timed none of these. A forestalled id keeps an empty key for good, unless its start arrives after all.

**What is left.** A late drain of a host that has no VMs opens no record, so it is not forestalled, and still sets its cordon. A roll's sets none. `test_a_drain_of_an_empty_host_that_was_called_off_sets_no_cordon` is expected to fail.
