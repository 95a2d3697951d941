# A new roll began a hook beside that of an incomplete one

**How it showed.** A runner was killed during the last host's hook. The same command took over, marked the host `interrupted`, and ended the roll as `incomplete`.
The same command once more started a new roll, which ran the hook on that host while the first still ran. An independent tester of the operator's tools found it.

**The cause.** Only an open roll kept others out, and an incomplete one is not open, although it still holds its interrupted hosts.

**The fix.** No roll starts, or is taken up again, while another holds one of its hosts. A roll comes to hold a host only while it is open, so the check needs no new lock.

**The test.** `RollStore.NoRollBeginsWithAHostWhoseInterruptedHookMayStillRun`.

**What it cost.** The operator must retry or accept the host, or cancel the old roll, before a new one can include it. Starting a roll reads the hosts of incomplete rolls too.
