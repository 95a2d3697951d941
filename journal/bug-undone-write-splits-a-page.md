# A write that was undone cost its page its sharing

**How it showed.** An independent tester of the core wrote to a shared page of a lent VM, and made that loan end before its checkpoint. The write was undone and answered `MOVED`. After the commit the page had its old bytes, but a frame of its own.

**Cause.** `Sender::distrust` sent every page that was rolled back again as a private one, although it might still map its share on the source. Only the first map could tie a page to a share.

**The options.**

- A `Remap` message, with every share pinned on the destination until the commit. The last user of a share could then not write it in place, so each loan would cost frames that admission does not count, in every drain, for the sake of a rare case. It would also need an order among itself, `Stale` and `Frames`. We did not build it.
- The page goes as before, in a `Frames` with a stamp and its bytes, and names its share (`Frames.undone`). If the share still has its frame on the destination, the page maps that. If all of its users have written it there, the page's own frame becomes the share's. We chose this. It costs what it did on the wire, and nothing in a drain without a recall.

**What had to be seen to.**

- The bytes come from the pinned share, and not through the page. A private page may be torn by a write, since a `Stale` follows. A share's bytes are taken up by other pages, for which none does.
- The audit makes pages that arrived as private writable, which ends the life of their frames. It passes over these.
- A guest that runs may have looked the page's absent frame up just before it is replaced. That frame stays pinned until the loan ends, so that it is not found present with another page's bytes.
- A page that mapped the zero frame goes back to that in the same way.

**Tests.** `UndoneWrite.*`. The simulator's seeds must reach the path, and compare every page's bytes and sharing afterwards.
