# The example waited for ever on a dead source

An independent check of clients found it at f4877fe.

**How it showed.** `example-drain-hangs-when-its-source-dies`.

**Cause.** Its stream had no deadline, and its channel sent no pings.

**Fix.** It sends pings. A deadline would not do, since a drain can take any time.

**Cost.** It gives up on a source that is silent for ten seconds. The drain goes on without it.

**Test.** `test_the_example_ends_if_its_source_falls_silent`.
