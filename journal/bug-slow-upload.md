# A slow upload was taken for a dead agent

An independent check of 0.1.0 found it.

**How it showed.** `template create --from` over 768 kbit/s always said that the agent did not answer.

**The cause.** gRPC's ping has 3 s, and waited behind the upload's own bytes.

**The fix.** An upload has a connection of its own, with no pings, and goes in pieces of 64 KiB. It fails when no piece has gone out, and the agent has not answered on the other connection, for 10 s. That costs a handshake, and a frozen agent is noticed after 10 to 15 s and not 5.

Our first attempt turned keepalive off altogether, and hung: gRPC does not end a write that waits for its socket when the call is cancelled. So TCP gives up after 15 s.

**Test.** `test_a_slow_upload_is_not_taken_for_a_dead_agent` and `test_an_upload_ends_when_its_agent_freezes`.

With a channel of its own, an upload to a frozen agent ended with a bare "Broken pipe" in 4 of 20 runs of `test_an_upload_ends_when_its_agent_freezes`. The client had asked its other channel whether the connection was broken. It now asks the upload's.
