# Work that was taken out again

Commit 09f7980 holds work that followed 411e67d and did not pass CI: QEMU guests with disks, changes for speed, and some fixes. The commit after it returns the tree to 411e67d.

QEMU guests and the changes for speed stay out. They were new, a guest was lost if its QEMU and the destination's agent both died, and a disk's checksum once differed for no known reason.

Its fixes to bugs that 411e67d has were carried over one by one, with their tests. They concern [redirections](bug-redirects.md), [`stall_ms`](bug-stall-figure.md), [dialling](bug-dialling.md),
[aborted rounds](bug-aborted-rounds.md), [drains that got nowhere](bug-watchdog.md), [a new link behind an old queue](bug-lease-behind-a-queue.md), [reports](bug-untrue-endings.md),
[events](bug-events-untrue.md), certificates and templates. The bugs that it found and did not mend have been mended since, or are in [open.md](open.md).
