# A group that never grew was said to have outgrown its destination

An independent check of 411e67d reported it.

**How it showed.** In `memory:group_that_never_grows_outgrows`, a group was admitted to a host that had exactly its footprint free, never split a page, and aborted as outgrown.

**The cause.** A page cannot reuse its own frame while a copy or a hash has that pinned, so it takes another. That happened when a page went stale, or came again, while its last bytes were still
landing, and when a lent VM wrote a page that the audit was hashing. With no frame to spare, the destination gave up.

**The fix.** A lack of frames ends a migration only if a page that needs one is still shared. Otherwise the message is tried again when the pin has gone, for up to 3 s, or the VM's write waits for it.

**Tests.** `ExactFit.*` in `tests/sim`.

**The cost.** On a destination with no frame to spare, such a message or write waits for one copy or hash. No format or message changed.

An independent check read the fix, and looked for a page that a second attempt would skip or land twice. It found none, and ran nothing against it.
