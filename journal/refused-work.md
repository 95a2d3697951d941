# Work that was taken out again

Commit 09f7980 holds work that followed 411e67d and did not pass CI: QEMU guests with disks, changes for speed, and some fixes. The commit after it returns the tree to 411e67d.

QEMU guests and the changes for speed stay out. They were new, a guest was lost if its QEMU and the destination's agent both died, and a disk's checksum once differed for no known reason.

Its fixes to bugs that 411e67d has were carried over one by one, with their tests. They concern [redirections](bug-redirects.md), [`stall_ms`](bug-stall-figure.md), [dialling](bug-dialling.md),
[aborted rounds](bug-aborted-rounds.md), [drains that got nowhere](bug-watchdog.md), [a new link behind an old queue](bug-lease-behind-a-queue.md), [reports](bug-untrue-endings.md),
[events](bug-events-untrue.md), certificates and templates. The bugs that it found and did not mend have been mended since, or are in [open.md](open.md).

## After 0.1.0

The work that followed f4877fe failed CI four times. Its commits did not survive, only the last tree. **Commit fdb27b37 is that tree, and the last commit with everything.** Other hashes that entries of that time name are not in this history.

The registry and the mends stay. These commits take the rest out:

| commit | what it takes out |
| --- | --- |
| 92cd7c7f | `drain --local` and `--agent` |
| f3654000 | Saves and `--to-disk` |
| ab32e284 | Prepared copies |
| 26cb5725 | Drains with a deadline |
| 51e53c37 | QEMU guests and disks |
| 7688188d | Several hosts in a drain, `fleet rebalance`, and rolls that split |
| 33e55f06 | Tokens and automatic renewals, which are back ([joining.md](joining.md#the-port-to-030)) |
| b7c72c3d | The drainer's role |
| 79184044 | The timeline |
| 52777e92 | The speed work on templates and listings |
| 9c7fa371, with b8ed0f42 and d7f60547 | The engine's speed work and the new planner |

Much of this came back in 0.3.0, and [the journal's index](README.md#work-that-is-no-longer-in-the-tree) lists what has not.
To bring a feature back, revert its commit, and look in those named "Remove what was left of the features that were taken out". Only the tree after the last removal was built and tested, so a revert will need some work.
The name of a VM's template went with 7688188d, and came back in 5ffa0c66, since the report of a lost VM needs it.

The policy, the survey, the sender, the audit, checkpoints, the cipher and the frame store's locking are those of f4877fe again. The protocol's decisions, the one pool of workers, extents and the homecoming of a lent VM's clients were ported onto them.
The mend of undone writes was written again.

### What became of that work's defects

| id | what became of it |
| --- | --- |
| K77 | It was still open with an old state folder. A revival needs proof again, as in 0.1.0 ([the entry](bug-revival-trusted-hosts-memories.md)). |
| K78 | Members that start together let the hosts object first ([the entry](bug-members-answer-from-old-disks.md)). It stays open if every host that knows better is silent for those 3 s. |
| K80, K87 | fdb27b37 had mended them. `test_a_forced_revival_outlasts_a_restore_though_the_other_host_speaks_first` and `test_a_cancelled_move_whose_only_vm_is_revived_does_not_end_well` show it. |
| K89, K91 | Nothing was changed. In one run each with 1,000 hollow hosts on a busy machine, a standstill of all members for 10 s gave up no host, and a restart of every agent was over unaided in 31.7 s. We did not try 10,000. |
| K92 | fdb27b37 had [mended it](bug-abort-breaks-requests.md), and that stays. |
| K94 | A guest without a loan waited 2 s for etcd, and now comes home after a lease. The check's seed was not replayed, and the silence of 5.7 s at a load of 400 is still unexplained. |
| K79, K81 to K86, K88, K90, K93, K95, K96 | They left with their features, unmended. |
| K97 | Pages that were sent again after a loan were in no figure, so the test's sum lacked them. They are counted now, and the test has the limit of 0.1.0. It holds the link slow until the storm has come, and passed 20 times of 20. |
| K98 | The limit of 1,500 ms is back, and is expected to fail. |
| K99 | Those tests still give leave first, and `test_forgotten_loans.py` has the loan without leave again. |
| K100 | The simulator and the outcomes have the limits of 0.1.0. In the fault suite, only a standstill of the test itself of 100 ms or more is still taken off a silence. A second reader judged the hold that outlasts a lease, and the fellows in quarantine, to be as strict. [A later reading](suite.md#an-independent-reading-of-the-changed-tests) found them looser. |
| K101 | [An independent reading](suite.md#an-independent-reading-of-the-changed-tests) gives its verdicts, and says what is still unread. |
| K102 | [The stages run in turn again](suite.md#the-stages-run-in-turn-again). |
