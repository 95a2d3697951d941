# Independent checks of the tools, the connectors and their mends

Three checks ran on 469a55b7, and four more tried to break the mends that followed. All were done by models that had not written the code.

| check | what it did | finds |
| --- | --- | --- |
| The record | It ran 45 trials with churn: 11.8 million requests, 2,850 faults and 67 restores or rollbacks. No acknowledged write was lost or reordered, and no VM ran twice without a forced revival. About half of the promises were not judged. | 7 |
| The operator's tools | It mixed drains, rolls, deletions, restores and 363 reboots. | 12 |
| The connectors | It used the API, the example, Prometheus and the page. | 11 |
| The mends to orders, agents and hooks | It read them, and compared the programs with those of 469a55b7. | 7 |
| The mends to certificates | It did the same. | 6 |
| The mends to members and stops | It did the same. | 4 |
| The last mends | It did the same. | 6 |

Ten of the 53 finds came from the mends themselves. Their scripts were run again at the end. Five still fail, and those and the abort of an agent of 0.1.0 are in [open.md](open.md).

The last two mends had no check: the namesake on a silent host, and the error of a broken upload. Nobody else has read the change to the simulator's restore.
The costs that the entries of these mends give are counted in round trips and bytes, and were not timed.
