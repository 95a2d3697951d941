# Exploring the commit with three and four faults

## The problem

Three endings of the commit destroyed VMs, and the exploration passed all three. Its judge excused a destination that had a link, or whose
ping was overdue, by the same reasoning as the code. It also allowed two guests only one fault, since each more cost a hundred times the worlds.

## The judge

The judge now goes by what each host really has. A word must be true as it is sent, and for a guest that the list has given its sender. A whole copy
may end only on such a word, or because an operator deleted the VM. The destination may also end one that has no leave, or whose round has aborted.
On the protocol of f70948f this showed all three losses, with one, three and two faults.

Once nothing but a fault can happen, every whole copy must run or be in quarantine, even if a host that died never returns. Eight bugs that were
planted by hand, one at a time, were each caught with a single fault.

## Making room for faults

Most worlds differed only in how far each timer had run, or in the order of messages that end a loan. Some runs therefore start where every guest is
lent and audited, and leave those orders to the runs that start at the beginning. These are the counts for two guests.

| each on top of the last | one fault | two faults |
| --- | --- | --- |
| Start from the audit, with a loan's steps in one order, and a link that may fall silent whenever a host stands still | 283,000 | not finished in 40 s |
| The link falls silent only after the short deadlines, and those all pass together | 20,000 | 1,955,000 |
| Steps that can make no difference are taken at once, and no fault strikes once every copy is a resident | 11,000 | 269,000 |

The search makes a pass for each number of faults, so it meets a world first with the fewest, and need not visit it again with more.
`CARAVAN_EXPLORE_FAULTS` allows more than the tests do. Two guests passed with four faults (17 million worlds), two rounds with three (18 million),
and one guest with six (19 million).

## What it found in the new commit

- A source that restarted with one copy in quarantine and another to take back read etcd for ever. That takes three faults.
- The word over the link named a guest that the same step was about to end, because an operator had deleted it.

## The word before the list

In this design the source frees its copies on the destination's word alone, and says so. The list is written only if one of those two messages
fails to come. It was tried in the protocol and the exploration, and not kept, because it is larger. Every path of the list must stay, and it adds
two messages, a timer, a note beside each guest and 47 lines. It breaks the rule that a word is given only once the owner is settled, and with
that demand dropped it passes. Rounds still need their lists. A destination that writes no list does not learn that a VM was deleted on the way.

| single fault | with the list first | with the word first |
| --- | --- | --- |
| The destination dies between its list and its word. | quarantine | The group goes back. |
| A guest dies while the list is on its way. | The group is parted. | The group goes back if the word has not left, and otherwise that guest is lost. |
| A guest dies after its takeover, before the word leaves. | quarantine | The word has left already, and that guest is lost. |
| The destination's agent dies while it notes the leave beside its guests. | The group is parted. | The group is parted. |
