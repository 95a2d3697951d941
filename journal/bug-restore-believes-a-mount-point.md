# The upgrade and a restore forgot a template whose disk was not mounted

**Who found it.** An independent check of the upgrade.

**How it showed.** `templates/` was a mount point, and the host rejoined before it was mounted. The template left the registry, the drain called the host empty, and a plain `host delete` took it.

**The cause.** A restore brings back the records of deleted files, so in a new generation any folder that could be listed was believed.

**The fix.** The agent notes a template's name in an extended attribute of the folder as it removes its last file, and believes only an absence with that mark. One mark for all names was tried first, but a second check found that it stays on a folder that later becomes a mount point. A mark in a file would have been one more thing in a folder that scripts and backups list.

**What it cost.** On a file system without extended attributes, or once the folder has no room for more, a template that was deleted after the snapshot counts as unreadable until it is deleted on that host again.

**The test.** `test_an_empty_mount_point_is_not_believed_after_a_restore`.
