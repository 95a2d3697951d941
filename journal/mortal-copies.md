# A copy that dies with its process

This entry was written for 09f7980. Spares are not in the tree. [lending-real-guests.md](lending-real-guests.md) has the rule that holds without them.

## The problem

A simulated guest's memory is in the arena, so a lent copy is whole even after its process has died. A real guest's private pages are in its QEMU.
We call such a guest *mortal*. Reading 51177ce showed five ways in which that lost or damaged one.

1. If the source's QEMU died during a loan, the migration was aborted, and the destination ended what may have been the only good copy.
2. The source went on acknowledging checkpoints, and so releasing replies, against the dead copy.
3. The source sent the noise that it read from the dead QEMU, and the guest on loan could run on it.
4. The same held on the way back. A checkpoint that was read from the destination's QEMU as that died was applied to the source's good copy. `vm dump` printed noise too.
5. A guest without a loan committed although its state had never been loaded on the destination.

## The rule

[One rule](word.md) already said who may end a copy after the commit. For a mortal guest it now holds before the commit too.
**The destination ends a whole copy of a mortal guest only on the source's word that it has that guest alive.**

- A copy is whole once it has had all of its pages on a loan, until the source sends it newer ones. A rollback leaves it whole.
- When a migration is aborted, the source gives its *parting word*, in its `Abort` and then in etcd. A new agent gives it for its predecessor.
- A destination without that word keeps the copy in quarantine, as a *spare*. It frees it when the word comes or the VM is deleted. An operator can revive it.
- A source that has lost a guest applies no more of its checkpoints, and sends none of its pages again. It asks the kernel before each receipt, since the news of an exit can be late.
- A guest that has leave commits as before.

A batch of pages says whether any was noise (`PageReader::failed`). The source then drops the message and gives up. The destination drops that guest's
checkpoint alone, and takes no more of it. An audit that fails against a dead copy blames nobody.

The destination sends a guest's digests only once its QEMU has loaded the state. The keeper loads a new state as soon as its gate opens, even without a lease,
and announces the guest on the network only when it runs. A guest that an operator has paused is loaded in the same way, and held.

## Options

| option | result |
| --- | --- |
| The source says that it has lost a guest, and only then does the destination keep it | Not built. The message is lost with the link or the agent, and the destination has ended its copy by the time that anybody knows. |
| Commit a guest that has passed the audit, though it has no leave | Not built. It would get no receipts, and so be silent, until the rest of its group was ready. `vm revive` takes 2 s. |
| A source that has lost a guest with leave proposes `commit`, as it does after a restart | Built first, and wrong. The exploration found that the guest can die after `abort` has been chosen, so no `abort` may count as a word. It also found a source that waited for ever for the word of a destination that had declined the leave. A mortal guest now counts as held, and the spare makes an `abort` harmless. |
| The parting word names what the host sees | Built first, and wrong. With `--commit each` it named guests that the same step was about to free. |
| A destination asks etcd about its quarantined copies first, and about its spares after | Built first, and wrong. With two faults a copy in quarantine kept a spare from ever being freed. One request now asks about both. |

The price is memory. A destination that cannot hear from the source keeps its spares for as long as that lasts, even if a resident needs the frames.

## The checks

- The exploration has three scopes with mortal guests, which can die on the source at any step. Its judge lets the destination end a filled copy only on a word.
- `simulate --mortals` makes most guests of each story mortal. Of the first 1,500 seeds one failed, because a dead copy stayed in quarantine on the source. `tests/sim/mortal_test.cc` scripts seven cases.
- `tests/cluster/test_qemu_deaths.py` kills the source's QEMU during a loan. A client keeps its connection, and every acknowledged write, through the revival.

Nothing tests a QEMU that dies in the very middle of a read, or one that refuses a state.

## Lending guest by guest

A guest with a disk cannot be rolled back, so it stands still from its handover until the commit. It used to cost its whole group their loans.
Now it stays behind when its wave leaves, and its copy is kept up. It leaves once that copy has converged and all the others have passed the audit,
so it stands still only for its own audit and the commit. The check of that stop at the start counts only such guests.
