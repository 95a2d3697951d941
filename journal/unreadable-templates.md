# A look at a template gives yes, no or unknown

**The problem.** Four bugs unguarded a last copy in the same way. The agent took a failed look for a "no", and withdrew the record that guards the copy.

**The rule.** A file is *damaged* only if its bytes were read and are wrong. After any other failure it is *unreadable*. So is a copy that is on record and is not found.
An unreadable copy stands in for no other, but it may be the last. The agent then marks its report as partial, and the registry keeps what it had.

**The options for a file that is not found.** None but the last was built.

| option | why not, or why |
| --- | --- |
| It is gone, and the agent takes it up if it appears. | A disk that is never mounted again is retired without `--force`. |
| It is unknown only if the folder is missing or empty. | One template that is fetched meanwhile makes the folder look real to the next agent. |
| Its record goes once another host vouches for the template. | That host's disk may die later. |
| **It is unknown until an operator deletes or copies it.** | A file is always removed after its record, so a record without a file always means a fault. |

The exception is a restore, which brings back the records of files that were properly deleted. Then a folder is believed if it can be listed, and [has a note of that removal](bug-restore-believes-a-mount-point.md).

**The cost.** A wiped disk cannot be told from one that is not mounted. Its templates keep their names until they are deleted on that host too.
