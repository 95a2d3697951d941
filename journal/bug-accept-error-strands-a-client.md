# An error from accept stranded a VM's client

**How it showed.** An independent check of VMs' clients found it. After one `ENFILE`, a client had no answer in 15 s.

**The cause.** The error was taken for an empty backlog, and the listener is edge-triggered.

**The fix.** The guest tries again after 100 ms.

**What it cost.** Nothing.

**The tests.** `Process.AcceptsAClientOnceAnErrorHasPassed` fails without the fix.
