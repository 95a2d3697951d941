# The upgrade and a restore forgot a template whose disk was not mounted

**Who found it.** An independent check of the upgrade.

**How it showed.** `templates/` was a mount point, and the host rejoined before it was mounted. The template left the registry, the drain called the host empty, and a plain `host delete` took it.

**The cause.** A restore brings back the records of deleted files, so in a new generation any folder that could be listed was believed.

**The fix.** As the agent removes a template's last file, it leaves an empty file of that name in `templates.removed/`, and it believes only an absence with that note. The note goes before the name is written again, and whenever a file of it is found.

**What was tried first.** Independent checks broke two kinds of extended attribute on `templates/` itself. One mark for all names stayed on a folder that later became a mount point. So did a mark for each name, if that name was then used on the mounted disk, and a plain `host delete` took the last copy.
And ext4 had room for only 79 such marks, after which a restore brought deleted templates back as unreadable.

**What it cost.** An empty file for each name that has been deleted. If the note cannot be written, a template that was deleted after the snapshot counts as unreadable until it is deleted on that host again.

**The tests.** `test_an_empty_mount_point_is_not_believed_after_a_restore`, and the two that follow it.
