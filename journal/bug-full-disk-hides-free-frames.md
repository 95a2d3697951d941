# A full disk hid a store file's free frames

An independent check of 0.1.0 found it.

**How it showed.** A move was refused and a VM's write waited, although the file had free frames with space on the disk. The first script had stopped showing it, but the cause remained.

**The cause.** Of the blocks that were wholly free, only the lowest was tried, and its space had gone back to the disk.

**The fix.** When nothing else can be had, each block that has a warm frame is tried. It costs nothing until the disk is full.

**Test.** `StoreFile.FreeFramesThatHaveTheirSpaceCanBeHadFromAFullDisk`.
