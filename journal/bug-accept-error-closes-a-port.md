# One failed accept closed the HTTP port

An independent check of 0.1.0 found it.

**How it showed.** After one `ENFILE`, `/healthz` and `/metrics` refused connections until the agent was restarted, and nothing was logged. A member's peer port had the same flaw, and the data port would spin.

**The cause.** Each port had a loop of its own, and the HTTP library's ends at most errors.

**The fix.** `accept_all` is the loop of every port of an agent, a member and `caravan web`. It pauses after an error, and logs it. The library now only reads requests and writes replies, so the peer port's TLS is ours, at a cost of some thirty lines. A VM keeps its own loop, since it has one thread for everything.

**Test.** `test_the_http_port_outlives_a_refused_connection`.
