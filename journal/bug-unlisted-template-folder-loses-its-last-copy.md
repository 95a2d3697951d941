# A folder that could not be listed counted as empty

**Found by.** An independent reading of the code, which was then shown on real processes.

**How it showed.** After one EIO on the folder, its templates were in no listing, and their names were free. In 0.1.0, a new template of that name overwrote the only file.

**The cause.** The folder was listed once, and a failure gave an empty list.

**The fix.** [The rule](unreadable-templates.md): the records stay, and the folder is listed every two seconds.

**The cost.** That listing.

**The test.** `UnreadableTemplate.*` and `test_unreadable_templates.py`.
