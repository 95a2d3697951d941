# `--store-file` erased any file

**Found by.** An independent reading of the code, which was then shown on real processes.

**How it showed.** A memory image that the flag named by mistake was emptied.

**The cause.** The file was truncated unread.

**The fix.** Only a file with the shape of a store is emptied: a page of zeros, and then the present cap, whole MiB or one page. Release 0.1.0 wrote no mark and its files must still open, so a new mark would have refused nothing more. Our first version refused the file of one frame that a sweeper leaves, which an existing test caught.

**The cost.** A store whose cap was not whole MiB must be removed when the cap changes. Another file of exactly that shape is still taken for a store.

**The test.** `StoreFile.*`.
