# A runner whose log nobody read could not be cancelled

**Found by** an independent check of rolls.

**How it showed.** The runner's output went to a full pipe. `fleet cancel` stood by for ever, and the drain committed.

**Cause.** The runner's loop waited in a write, while another thread renewed its lease.

**Fix.** The log has a thread of its own. Our first fix then lost an eighth of a hook's 200,000 lines though they went to a plain file, as an independent check showed. So a hook's lines now wait up to 5 s for a sink that is far behind, and not again until it has caught up.

**Cost.** Up to 16 MiB of lines wait in memory. Beyond that the oldest are left out, and a line says how many. The process ends only when its log has been read.

**Tests.** `test_a_runner_whose_log_nobody_reads_goes_on`, `RollLog.LosesNoLineOfAHookThatIsFasterThanItsReader` and `RollLog.KeepsTheLatestLinesForAReaderWhoHasStopped`.
