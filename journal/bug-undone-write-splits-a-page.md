# A write that was undone still costs its page its sharing

This is open.

**How it showed.** An independent tester of the core wrote to a shared page of a lent VM, and made that loan end before its checkpoint. The write was undone and answered `MOVED`. After the commit the page had its old bytes, but a frame of its own.
The harm is one frame for each such page.

**Cause.** `Sender::distrust` sends every page that was rolled back again as a private one, although it may still map its share on the source.

**Why it was left.** Only the first map can tie a page to a share. A fix needs a new message that does so later, and the destination would have to keep a share whose last page has left it. That changes how memory lands, and we did not attempt it for the sake of a frame.

**Test.** `KnownDefect.AWriteThatWasUndoneCostsItsPageNoSharing` is expected to fail.
