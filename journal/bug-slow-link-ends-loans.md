# On a slow link, clients wait for over a second and lose their connections

This is still open.

**How it showed.** An independent tester of the commit ran a post-copy of 8 VMs with writing clients, at 4 Mbit/s there and 2 back, with no delay and no fault. The destination closed connections with no reply in 6 of 7 drains,
and the longest silence was 1.00 to 1.18 s in 9 of 9. No write was lost. P4 allows 1 s, and says that the end of a loan breaks no request while the hosts hear each other.

**Cause of the waits.** In the simulator, at 4 Mbit/s there and 0.3 back, a client waits 1.67 s. The copy begins within a tick of the offer, so its first burst is ahead of every answer to a heartbeat.
The shortest round trip that the destination sees on a path of 1 ms is then 45 ms or more. It asks for leases of 1.5 s, and [the limit on a client's whole wait](bug-waits-add-up.md) is that of a long path. We have not shown that the real drains had the same cause.

**Cause of the broken requests.** The destination closes connections once no heartbeat has been answered for a lease and 200 ms (`Destination::patient_until`). That time includes the queues of both ways, so a source that is heard late counts as silent.

**What we tried.** We had the destination wait for as long as it hears the source at all. A request that broke after 0.72 s was then answered after 0.85 s. But of twelve simulated slow links, the two worst kept a client waiting 2.19 s and 1.63 s, where they had taken 1.67 s and 1.18 s.
Nothing would bound such a wait any more, so we took that out again. A request whose checkpoint is on its way can be neither answered nor sent home before a round trip is over, so with queues of over 900 ms one of the two promises must break.

**What is left to try.** The hosts could exchange a heartbeat before the copy begins, so that they know the empty path. That changes every lease and every plan on slow links, and shorter leases would break more requests unless the queues are kept short too.

**Tests.** `Trickle.NorOnALinkThatIsSlowFromTheStart` and `HeldReply.KeepsItsConnectionWhileTheHostsHearEachOtherLate` show the two, and are expected to fail.
