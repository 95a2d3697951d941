# After eight minutes in doubt, an old address does not redirect

This is open.

**How it showed.** An independent tester of the core cut both hosts off from each other and from etcd for 490 s after the leave. The destination then committed, and the source learnt of that two seconds later.
The old address took connections and never answered, where it should say `MOVED` for a minute. Nothing was lost.

**Cause.** A redirection ends eight minutes after the destination last asked for a lease, because its address can go to another VM after ten ([bug-redirects.md](bug-redirects.md)). The news of the commit does not renew it.

**Why it was left.** To renew it on that news would be unsafe. Neither the word nor the list of arrivals says how old it is, so the VM may have left that address over ten minutes before, and a client would then write to another VM.
A safe fix needs a new question to the destination, whether the VM is at that address now. We did not add one. Even that would not help a source that stays cut off, since it cannot tell a late commit from an early one.

**Test.** `KnownDefect.AnOldAddressRedirectsAfterNineMinutesInDoubt` is expected to fail.
