# An abort broke the requests of lent VMs' clients

**The problem.** With 212 VMs on loan, a cancel broke a request of 23 or 24 of 24 clients. No write was lost.
The destination killed each copy together with the replies that it held, and the source sent no last receipt once its protocol had finished.

**The options.**

| option | kept? |
| --- | --- |
| New states of the loan: roll back, send `Returned`, await the last receipt, and then destroy. | No, and it was not built. A host that gives way would get its frames a round trip later. The kill would still break a request that came just then. |
| Stop the copy first, and retire it once it has stopped. | No, and it was not built. Until then the copy would count as alive, and its unaudited frames could be indexed as a template's. |
| **Retire the copy at once, and let its process stay for 2 s.** | Yes. The protocol is unchanged, since a retired copy can neither run nor be vouched for. |

The process answers each request whose checkpoint the last receipt covers, and sends all others home. It is killed if that receipt, or a sign of its own life, does not come within a lease.
The source keeps its link until a heartbeat that followed its receipts has been answered. That is the cost: an abort is reported about a round trip and two ticks later.

A copy may now be called gone while its process is frozen in the middle of a step. So an agent that finds such a process as it starts kills it, before it reuses any frame.

**The result.** The same cancel broke no request of the 24 clients, in one run. With eight VMs, two cancels broke none, and two deaths of a lent process broke only that VM's own.
`Homecoming.*` has the cases in simulated time, and nine of its fifteen failed before.

**A wrong guess.** We expected no existing test to change. But the tests of damage took a broken request as the proof that the lent guest had not answered. They now allow an answer from the source.

**What is left.** A connection that stays idle for those 2 s is closed. A QEMU guest's copy is still killed at once, since its clients are connected to the guest and not to its process.
