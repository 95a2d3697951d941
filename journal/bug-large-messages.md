# Large messages held up a limited link

An independent check of 411e67d reported it.

Cases: `endings:large_templates_break_a_limited_link` and `endings:large_vms_never_pass_the_audit_on_a_limited_link`.

**How it showed.** With `--bandwidth 1mbit` and VMs of 4 GiB, a sound link was lost again and again, or the VMs were lent and returned without ever passing the audit.

**The causes.** An offer has a bit for each page of each template, and a VM's digests have 20 bytes for each MiB. Such a message is sent at once and paid for afterwards, and for up to seconds nothing else might leave:
no heartbeat, no request for a lease, and no checkpoint. Each loan that lapsed for that reason left its digests in the queue, ahead of those of the next.

**The fix.** While the link is over its rate, queued messages of the control lane of up to 1 KiB still pass, in their order. They are charged as before, and pages, fetched ones included, still wait.
Digests go in slices of 128 blocks, which take turns with checkpoints. Those of a loan that has ended are withdrawn.

**The tests.** `Links.LetOnlyBriefMessagesPassWhileALargeOneIsPaidFor` and `LargeGuests.NoCheckpointWaitsForAllOfTheDigests`.

**The cost.** `Offer` has a new field by which the source asks for slices, so an agent of the earlier version gets and sends whole digests.
An offer is still one message, and heartbeats wait behind it. That [no longer loses the link](bug-narrow-paths.md).

**Checked.** An independent check only read the fix, and found no way to break it.
