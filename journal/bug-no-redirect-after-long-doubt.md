# After eight minutes in doubt, an old address did not redirect

**How it showed.** An independent tester of the core cut both hosts off from each other and from etcd for 490 s after the leave (K56). The destination then committed, and the source learnt of that two seconds later.
The old address took connections and never answered, where it should say `MOVED` for a minute. Nothing was lost.

**The cause.** A redirection ends eight minutes after the destination last asked for a lease, because its address can go to another VM after ten ([bug-redirects.md](bug-redirects.md)). The news of the commit did not renew it.

**The options.** To renew it on that news would be unsafe. Neither the word nor the list of arrivals says how old it is, so the VM may have left that address over ten minutes before, and a client would then write to another VM.
To go by the VM's record alone was a wrong guess of ours: a VM that has died keeps its record. A new question to the destination would need a link, which the source may not have.

**The fix.** If a redirection would end within 75 s of the migration, the source asks the registry (`LateRedirects`). It renews the redirection if the VM is recorded on the destination in the epoch of this move, and that host has not reported it missing.
A host needs the registry to give a port out again, so it would have reported by then. The 75 s count from before the question, so a late answer is harmless.
At first only the agent that ran the migration asked, and only once. Now a later agent asks too, and the question is repeated for as long as the old address lasts.

**What it cost.** Each call that locates VMs reads their findings too.

**What is left.** A source that stays cut off cannot tell a late commit from an early one.

**The tests.** `LongDoubt.*`. The first was expected to fail before.
