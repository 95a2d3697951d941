# A useless snapshot replaced a sound one

**Who found it.** An independent check of the operator's tools.

**How it showed.** With one bad block under the first member, or in the folder of `--data-dir`, `etcd snapshot` exited with 0. The restore then refused the file, and asked for the one that it had replaced. A hole in the log cut a salvage short without a word. Any plain file was replaced, and a link in place of its target.

**The cause.** etcd's checksum covers whatever it has read, and nothing else was checked before the rename.

**The fix.** A member compares its data with the others' before it sends it, and the command goes on to the next. The command walks the new file's pages (`src/member/pages.h`), and with `--data-dir` also unpacks it. The earlier snapshot is kept beside a new one whose history does not include it, as after old disks, a restore, or a salvage without the whole log. Our first version kept it only in the last case, which a second check caught. Only a snapshot is replaced.

To unpack each snapshot as a trial was rejected on paper. An operator's machine has no etcdctl, and a member would need room for two more copies just when it is full.

**What it cost.** Each snapshot costs two members a scan of their databases. A salvage needs room to unpack once more. Damage within a value still passes on a lone member.

**The tests.** `test_snapshots.py`.
