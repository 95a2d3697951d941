# The last independent checks

Three checks took a2aba742 for about an hour each, and a fourth read the guides against the promises. Four more then tried to break the fixes. The machine's load was 60 to 430.

| part | what was run | finds |
| --- | --- | ---: |
| The core, and the record | The trials below, and 934 episodes of faults under 27 million acknowledged writes | 4 |
| Clients and connectors | 564 migrations under raw sockets, 354 old addresses, the API, the example, the alerts and the page. No Redis library was run. | 4 |
| The operator's tools | 16 upgrades with faults, 190 moves of 0.1.0's VMs, and 1,055 random commands with 26 restores and 15 rolls | 6 |
| The guides | Every promise, and the list of known bugs | 2 |
| The fixes for the engine | About 90 drains under mixed pipelines, over half of them with faults | 2 |
| The fixes for the registry | Damaged files of ports, 13 folders' snapshots, upgrades and renewals | 3 |
| The fixes for drains, rolls and templates | 25 drains of empty hosts, 30 raced splits, and hooks | 2 |
| The later fixes for pipelines | 334 pipelines that were given up on a loan, and 64 migrations under honest ones | 2 |

Three finds let a given-up write land on an acknowledged one, and one destroyed a template's last copy. All four are mended. No check saw a VM run twice without `--force`. [open.md](open.md) has what is still open.
The checks of the fixes also read the tests that those had changed, and found each as strict as before. After a restore, the simulator's judge of standstills is still looser than it was for 0.1.0.

## The recorded check, on fresh seeds

| kind | first seed | trials | migrations | faults | requests | trials with a finding |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| Plain | 88310000 | 78 | 559 | 644 | 14,615,442 | 2 |
| Plain, by the check as it was for 0.1.0 | 88330000 | 14 | 115 | 137 | 2,399,862 | 2 |
| Churn, with 19 restores | 88320000 | 32 | 1,560 | 2,428 | 6,790,097 | 8 |
| Drills | 88340000 | 14 | 709 | 54 | 1,594,295 | 2 |
| The drill `parted_member` alone | 88350000 | 16 | 712 | not counted | 241,427 | 1 |

Together they judged all 88 promises, some in part. Three trials showed a wrong `stall_ms`, which is mended, and two showed a migration that an election refused, which is open.
The other findings were the check's own errors. All of those with churn came from a judge that did not know the state `closed`, and does now.

[The shared reproductions](last-check-of-the-cases.md) ran on the same commit. An ordinary user ran `./dev demo` and the README's first steps in a new clone of 6dfb48ea, whose packages and build were there already.

## What nobody has tried to break

The second mends of the registry's finds, the upgrade's note of hooks, the error of a forced deletion that cannot be made final, and the mends of the two last finds in pipelines.
Only the simulator has renewed a redirection that had lapsed.
