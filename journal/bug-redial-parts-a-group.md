# A redial parted a group that had lost a guest

An independent tester of the commit found it.

**How it showed.** A VM's process was stopped on the destination at the commit, while the source had no etcd. The destination [ended that copy](bug-dead-copy-waits-for-etcd.md#a-process-that-was-only-stopped-waited-too), and the source ran its own.
The link was then reset, or cut for long enough to be dialled again. The destination took the other VMs over at once, although the source was back a moment later.
If the reset came before the copy was ended, the destination took over the stopped process too.

**The cause.** The destination holds its list of arrivals back so that the source can take the group home, but did so only while a link was up. Between two links there is always a moment with none.

**The fix.** It holds the list back until it has not heard the source for 3 s, which is how long a silent link lasts anyway (`Destination::registry_request`).
That only delays a request to etcd, which the exploration already does in every way. No copy ends sooner than it did.

**The tests.** `RunningAhead.AStoppedProcessAndARedialPartNoGroup` and the three that follow it.

**The cost.** If a guest has failed at the commit and the source's agent then dies, the other VMs wait for up to 3 s, as they always did if its host fell silent. No message has changed.

## What cannot be mended

A longer cut still parts the group. `RunningAhead.AStoppedProcessAndAShortCutPartNoGroup` shows that, and is expected to fail.

P4 has the source run the stopped VM without etcd, so the destination must give that one up. From then on P8 holds only if the destination never runs the others.
But a source that has neither etcd nor a link looks exactly like one that has died, and then the destination has their only copies. That leaves three choices.

- It runs them, as it does now. That may part the group, which costs sharing.
- It keeps them stopped until the source speaks. If the source has died, sound VMs whose commit has won are silent until an operator comes.
- It ends them together with the stopped one. If the source dies just after its word, sound VMs are lost that now survive, and before the commit P3 forbids it.

Data comes first and availability second, so we keep the first.
