# A machine that could bind any address took a host's name

**Found by.** An independent reading of the code, which was then shown on real processes.

**How it showed.** With `ip_nonlocal_bind`, another machine got the name of a host whose agent was stopped. Its VMs were called lost while they answered.

**The cause.** That an address could be bound was taken to show whose it is.

**The fix.** The agent looks at the addresses of the machine's interfaces.

**The cost.** None.

**The test.** `Whereabouts.AnAddressThatCanBeBoundNeedNotBeThisMachines`.
