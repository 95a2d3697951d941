# A pool that did not fit called an idle host full

An independent check of clients found this. `CreateVms` asked a host of 256 MiB, of which 4 were in use, for 400 MiB of merged pages, and was told that all 256 MiB were in use.

**Cause.** A reservation that cannot grow far enough keeps what it got, and the error counted that.

**Fix.** The error leaves the pool's own reservation out. That costs nothing.

**Test.** `IdleHost.APoolThatDoesNotFitIsNotCountedInWhatItUses`.
