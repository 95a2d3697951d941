# The last check of 0.3.0

An AI model that had written none of the programs ran [tests/check](../tests/check/README.md) on those of 71c7e346, with fresh seeds. Its verdicts are model-labelled.
It had 23 minutes, and six busy cores of a virtual machine that lost about a fifth of their time in one sample. Later commits were not checked.

**No acknowledged write was lost, no refused write was executed, and no VM ran twice.**

| trials | migrations | faults | restores of etcd | recorded requests | promises judged, some in part |
| --- | --- | --- | --- | --- | --- |
| 24 | 210 | 329 | 4 | 1.2 million, besides those of the drills' ledgers | 76 of 98 |

Two trials were plain, and two had churn. The others were drills: saves, shutdowns in mid-drain, deadlines, splits, rolls, damaged pages, the upgrade from 0.2.0,
real guests with and without disks, and three guests of 4 GiB with clients at full rate. The slow machine left most drills only a few moves each.

Promises 12, 16, 31, 32, 39 to 41, 45, 46, 52, 55, 56, 71 to 75, 79, 85, 87, 94 and 98 were not judged. `./dev test --all` was not part of this check.

## What it found

| finding | what is known |
| --- | --- |
| In seed 646000, `template create` of 4 GiB had not ended after 45 s, which breaks promise 35 and stopped that trial. | Eleven other trials and reproductions shared the six cores. The drill ran once more, with fewer beside it, and had no finding. The cause was not traced. |
| `template list` left out a host that was silent for 1.5 s, with no warning. | This was staged by hand, with a frozen agent. It now warns of each such host, which `test_templates.py` checks. |
| The check's own judge crashed on a trial that had both `stranded_saves` and `busy_saves`. | It expected every revival to name recorded clients. That was corrected before these trials. |

## The shared reproductions

133 cases ran, most of them chosen for being quick, and 131 hold. About as many did not fit into the time. A case can hold because its fault missed.

| case | result |
| --- | --- |
| `thousand_lent_vms_starve_their_leases` | `BROKEN` twice. The drain timed out after 60 s, and then took 46.5 s, with 12,256 repeated handovers where 5,000 are allowed. On the same cores d3b5dc6d broke it too, with 38.2 s and 9,214. With more cores it [had held](check-of-0.3.0.md#the-shared-reproductions-at-d3b5dc6d). One run of each cannot show whether the drain has become slower. |
| `one-label-or-rule-order-takes-effect-twice` | `ERROR`, so it has no verdict. It did not catch `rule create` where it meant to, and a `rule list` then failed without a message. The cause was not traced. |
