# Every call to an agent has a deadline

**The problem.** A question had 1.5 s, but work had no limit for as long as the agent answered pings. An agent whose disk hangs answers them. A drain committed at once,
asked its source to read a template's file, and never exited, with `--timeout` or without. `template prune` and a roll's look before its hook made the same call.

| option | verdict |
| --- | --- |
| A limit on that one call | The next call that touches the disk would hang in the same way. |
| One limit for all work | It is either too short to copy a large template or too long to be of use. |
| The agent reports progress | The most exact, but every handler would have to report it. |
| **30 s, and the call's bytes at a rate below any that works** | Chosen. The rates are 10 MB/s for a disk and 1 Mbit/s for a link. They are judgements. |

Where only the agent knows the size, the call gets a nominal one: about four minutes for a walk of the page tables, and about an hour to make VMs. A stream is timed for each wait
on the agent, so that a slow reader of a dump does not end it. A drain's `--timeout` also bounds its last look at the source.

An order that runs out of time may still be carried out, and its error says so.

## What an independent check found

`template prune` asked a hung host about each template in turn, and then ordered the deletions there: 182 s for five templates. It now passes
over a host after its first failure. The first test with real processes put a pipe in place of the template's file, and passed without any
deadline, since the agent reads without blocking. A pipe in place of the file's draft does hang it (`tests/cluster/test_hung_disk.py`).
