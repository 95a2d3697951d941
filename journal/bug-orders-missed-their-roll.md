# An operator's order did not reach its roll

**Found by** an independent check of rolls, which read the second in the code.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `fleet retry a` said that a roll was done, which `a` had never been in. | Only each site's latest roll was searched, and then any was taken. | It takes the open roll that has the host, or else the latest that has it. | `test_a_retry_finds_the_roll_of_its_host_behind_a_later_one` |
| A cancel failed after 64 tries if the runner wrote between each read and write. We showed that only in a unit test. | Both rewrite the roll's head, and the one nearer to the registry always wins. | An operator who has lost once takes a leased key, and no runner writes while that exists. This serves a pause and every other order too. | `RollWithARunner.IsCancelledByAnOperatorWhomThatAlwaysOvertakes` |

**Cost.** A roll stands still for the operator's second try, or for 5 s if that process dies in it. A host that is in no roll costs a read of each of the hundred that are kept.
