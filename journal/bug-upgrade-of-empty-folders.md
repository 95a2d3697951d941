# The upgrade called empty folders open

**Who found it.** An independent check of the upgrade.

**How it showed.** With the packaged `data_dir` on all members in place of their own, `etcd upgrade` exited 0 and said that the data was open already. The fleet then had no rules, labels or cordons. Once the folders were corrected, hosts that had joined the empty registry were listed as 0.1.0.

**The cause.** An empty store got the same mark as an upgraded one. And a host that rejoined replaced its record only if its incarnation was higher, while here the two were equal.

**The fix.** The upgrade leaves a key of its own, and the command fails on a marked store that lacks it. A host that rejoins also replaces a record that has its incarnation, address and token.

**What it cost.** `etcd upgrade` fails in a fleet that began with this release. An operator who goes on in spite of the error has an empty registry, as after the loss of every disk.

**The test.** `test_members_on_the_wrong_folders_do_not_pass_for_upgraded` and `Stamps.AnAgentReplacesTheRecordOfAnEarlierOneThatHadItsNumber`.
