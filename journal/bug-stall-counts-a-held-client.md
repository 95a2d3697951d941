# `stall_ms` counted a client's wait after its VM ran at home again

An independent tester of the core found it at ae5605b, with the saved check's seed 84410038.

**How it showed.** A post-copy's link began to trickle, and the loans ended. The VMs served at home after 1.1 to 1.2 s, but the report said 2.2 to 2.4 s.

**Cause.** The destination keeps a waiting client until it knows that the source runs the VM, which on such a link took a second more. It reports the whole wait.
The source cut that off at the VM's return [only if the destination had been silent](bug-stall-too-long.md). But the figure is defined as each VM's longest stop, and a VM that answers at home is not stopped.

**Fix.** The source cuts every wait off 200 ms after the VM has settled. That leaves room for the moment that clients need to come back from a sound destination. The special case for a silent one is gone.

**The judge was wrong too.** The simulated drains held the figure against the longest wait of a VM's one client, wherever that client was held, and so demanded the wrong figure.
They now end a stop when they see a VM that had left free to run at home. The figure may be no lower than that stop, with the same tolerance as before.
It may be no higher than the client's wait, as before, and now also no more than 200 ms higher than the stop. The limits on how long a client may wait are unchanged, and still count the whole wait.
An independent check accepted that, and noted that the lower bound is looser than it was, and the upper one tighter.

That also explains the known issue that the figure was [too low in range seed 860053](bug-stall-figure.md#it-seemed-too-low-on-a-narrow-link). The client that waited 1.54 s had its VM running at home after 0.55 s.
The report said 1.28 s, and now says 0.80 s. The test that was skipped for it now has to pass.

**Test.** `Stalls.EndsAtHomeThoughADestinationThatIsHeardKeepsAClientForLonger`.

**Cost.** Only the source's report changes. It no longer shows how long a client was held on the destination after its VM had come home, and no other figure of a migration does. That wait can be seconds longer: on a link that dipped to 80 kbit/s, an independent tester saw a figure of 1.0 s beside a wait of 4.5 s, and one of 1.2 s before this fix. We did not confirm that the VM ran at home meanwhile. `caravan bench` still measures the whole wait.
