# A member with one flipped bit answered wrongly

**Who found it.** Two independent checks of the members.

**How it showed.** One bit of a key was flipped in a stopped member's database. It started, was called healthy, hid a VM or a rule, and let a second VM take the first one's name.

**The cause.** etcd's database has no checksums, and nothing compared the members.

**The fix.** Before it serves, and every five minutes, a member compares etcd's hash of its keys with the others' (`src/member/agreement.h`). One that is outvoted takes a new seat. Two that differ both refuse calls until the third decides.
etcd's own checks were rejected on paper: they cannot say which member is wrong, and one of them stops all writes.

**What it cost.** A scan of the database on two members at each start, and each five minutes.

**What is left.** Damage under a running member shows for up to five minutes, and a lone member has nobody to ask. A flipped bit in the cluster's id in the log makes a member wait until its folder is emptied.

**The test.** `test_a_member_with_a_flipped_bit_answers_nothing_and_replaces_itself`.
