# A close waited behind a full socket

**How it showed.** An independent check of VMs' clients found it. A pipeline of 400 kB timed out on a paused VM, and overwrote a later write when the VM was resumed.

**The cause.** The close was still in the client's kernel, behind requests that the VM had no room for. A connection that was known to be reset was also served once more.

**The fix.** A full connection counts as perhaps closed, until its client's machine acknowledges a reply. A reset drops its requests at once. See [order-of-writes.md](order-of-writes.md).

**What it cost.** Other writes wait for that acknowledgement, for at most half a second for each such connection. Long pipelines are slower.

**The tests.** `Process.NorOneWhoseCloseWaitsBehindAFullSocket` fails without the fix.
