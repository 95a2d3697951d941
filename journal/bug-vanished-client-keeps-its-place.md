# A client that vanished with a reply on its way kept its place

**How it showed.** An independent check of VMs' clients found it. 200 s after a machine with 4,096 connections went dark, the VM still served nobody else.

**The cause.** The kernel sends no keepalive probes while data is unacknowledged, and retransmits for about 15 minutes.

**The fix.** `TCP_USER_TIMEOUT` is 150 s.

**What it cost.** A live client that leaves its socket full of replies for 150 s is dropped too.

**The tests.** `Process.ProbesAClientThatIsSilent` fails without the fix. It checks the option, since the whole story takes minutes.
