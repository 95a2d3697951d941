# A migration in doubt showed its last rate for good

**How it showed.** An independent check of the metrics killed a destination as it committed. The source still reported 55 to 117 MB/s after 16 s.

**The cause.** The rates are measured only while pages are sent, and were cleared only for a suspended migration.

**The fix.** They are also cleared while it is in doubt or unconfirmed, which costs nothing.

**The test.** `LongDoubt.ShowsNoRateOfSending`.
