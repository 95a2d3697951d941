# A snapshot of a damaged folder passed for whole

**Who found it.** An independent check of the operator's tools.

**How it showed.** With its database missing and its log damaged, `etcd snapshot --data-dir` saved 28 of 60 rules, warned, and exited with 0. If the log's last records were wiped, it did not even warn.

**The cause.** The warning was meant for a log that is torn beside a database which is a tenth of a second behind. Without a database, nothing bounds the loss. And wiped records look like room that the log has yet to use.

**The fix.** The database vouches for the log. A log that ends before the database's last entry gets the warning. Without a sound database the command still saves what it can, since that may be all there is, but exits with 1.

**What it cost.** One more walk of the database. A whole log without a database gives code 1 too. Wiped records that the database had yet to get still leave no trace.

**What stays.** The snapshot has entries that a cut-off leader had not committed. Its disk looks like that of a leader which was killed just after it confirmed them, since etcd notes a commit only with its next write. To drop them would lose confirmed writes, whereas an order that got no answer is allowed to act.

**The tests.** `test_a_folder_with_a_hole_in_its_log_leaves_the_earlier_snapshot` and `test_a_log_whose_last_records_are_wiped_does_not_pass_for_whole`.
