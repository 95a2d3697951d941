# A final `refused` turned into `aborted`

**How it showed.** A drain was refused, and its source lost etcd before it had closed the record. Two seconds later the migration was listed as `aborted`. If the source's agent was killed or restarted, it stayed so.
Two independent testers found it, one with a destination that refused, and one with a destination that could not be dialled.

**Cause.** In etcd a refusal is an outcome of `abort`. The destination and a new agent on the source both closed the record by that outcome, though the command had [passed the reported end on](bug-reported-abort.md).
If the source had written the outcome already, the command did not even pass it on.

**Fix.** An open migration's account says `refused` if it was aborted with no commit and its reported end is a refusal (`is_refusal_of`). Whoever closes the record goes by that account, and keeps the reported reason. A command passes a refusal on even if the outcome is there.

**Test.** `test_a_refusal_stands_though_its_source_could_not_record_it`, for either host and either write that is held up.

**Cost.** A command whose migration is refused may write to etcd once more. A refusal that nobody could pass on is still [listed as aborted](open.md#a-report-is-untrue).
