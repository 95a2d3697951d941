# The page cache vouched for a rotten file

**Found by.** An independent reading of the code, which was then shown on real processes.

**How it showed.** A sector went bad under a file that the agent had read before. The other copy was deleted without `--force`, and after a reboot the fleet had none.

**The cause.** Checks read the page cache.

**The fix.** `check_template_file` first has the kernel write and drop the file's pages. We did not use `O_DIRECT`, which some file systems refuse. The kernel keeps pages that another program has mapped, but Caravan never maps these files.

**The cost.** Every check reads the whole file from the disk.

**The test.** `TemplateInAFile.ThePageCacheDoesNotVouchForIt`, with a simulated cache. The reproduction on ext4 holds too.
