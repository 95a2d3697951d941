# Real guests again: mappings, forks, the processor and the clock

QEMU guests came back from 09f7980 without disks, loans or spares. An independent check of that commit had found four defects in what remained.
Every run below is under TCG, on a machine that was busy with other work.

## A QEMU on trial

A state must load on the destination before the commit, and loading reads the guest's memory and may write it. At 09f7980 that went through the machinery of loans:
the keeper asked the agent before each first write, so that the audit could hash the page first, and a second state was loaded into the same QEMU after a reset.

Now a QEMU is on *trial* until it first runs the guest. It works on copies, and the agent sees no change. A QEMU whose state has gone out of date is thrown away.
That removed the leave to write, the reset, the call into QEMU's `yank` structures, and a special case in `Vm` for paused guests. It costs a new QEMU after each recall.

## A clone that fails

After a fork the parent moves to a new QEMU, since a sealed one can be given no frames. Any failure there ended the keeper, and so the parent.

| option | why, or why not |
| --- | --- |
| Count the mappings first | Built, but it covers only one cause. |
| Never replace the parent's QEMU | The parent would keep its own copy of all that it shares with its clone. |
| Keep the old QEMU until the new one has loaded the state | Chosen. If anything fails, the old one runs on, and its copies count as splits. |

A fork's stop can lapse while the agent copies a page out of QEMU. The page is therefore marked first, and becomes shared only by a compare-and-swap that the keeper can undo.

## Mappings

A guest of 2 GiB that had rewritten a scattered 40% needed 151,562 mappings on its destination, because the frames that it still shared were packed there. Three things changed.

- Each block of 512 shares gets a block of frames, with holes. One span for a whole template was the first plan, but an arena has no more frames than its cap, so such a span often does not exist.
- A mapping reaches to the next, since a gap counts as a mapping too. That halves the count.
- The source counts where pages and shares part, and the destination where shares and frames would. Their sum is checked at the offer, so a dry run knows.

If the frames turn out otherwise, the keeper leaves the shortest mappings out, and gives QEMU copies of those pages as it touches them. That loses sharing, and no guest.
A clone of such a guest needs a mapping for each turn between two sets of frames, whatever the layout, and is refused.

The merger passes these guests over. Each slice that it merged would cost a new QEMU.

## The processor

The default is x86-64-v3, spelt as `qemu64` with flags, so that it runs on Intel, on AMD and under TCG. With `xsave` and without `xsaveopt`, Linux hung as it set up the FPU.
Every model is started with `enforce`, and a destination starts one QEMU to see whether it has it.

## The clock

QEMU's clock stands still while its guest does. To patch the saved state would miss the wait between the load and the commit, so the shim puts the clock forward just before each run.
The state carries the time of day at which the clock read zero, so errors do not add up. A gap of over 15 s is left alone, since Linux takes a leap of 20 s for a hung processor.
KVM has a clock of its own, which we cannot try here and have left as it is.

## Copies that die with their process

Without loans, the rule of [mortal-copies.md](mortal-copies.md) needs no new state of the protocol. A host counts a mortal copy as held only while its process lives.
A page that is read from a dead QEMU is noise that is never the same twice, so no audit passes it. A guest that dies on the source after its audit still commits.
One that comes home dead ends the migration.

Commit 4e01d59, which is in the history and not in the tree, lets the exploration kill a mortal guest on the source at any step after its handover. With one fault it finds nothing. With two it finds these, which [lending-real-guests.md](lending-real-guests.md) has since dealt with.

- The guest dies after the source has chosen `abort`, and before that has won. The destination then ends a whole copy, and the guest is lost. Only a spare would save it.
- The guest dies, and the leave never reaches the destination. The source commits for that guest's sake, takes the others back, and waits for a word that the destination never gives.
  The others run at home, but the migration does not end by itself. A destination that hears a word for a round which it never had should refuse the rest in a word of its own.

## What the tests were seen to catch

Each mend was taken out again, and its test failed: the parent's old QEMU, the clock, `enforce`, the pulse of a stopped QEMU and the filter on core files.
Without the layout, the dry run of the large guest was refused for 229,544 mappings; with it QEMU has under 5,000. A clone of that guest would need 152,608.
The test of a state that cannot be loaded passed even without the wait for the load, since QEMU died before the commit anyway. So nothing tests that wait by itself.
