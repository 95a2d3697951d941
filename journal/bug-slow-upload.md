# A slow upload was taken for a dead agent

An independent check of 0.1.0 found it.

**How it showed.** `template create --from` over 768 kbit/s always said that the agent did not answer.

**The cause.** gRPC's ping has 3 s, and waited behind the upload's own bytes.

**The fix.** An upload has a connection of its own, with no pings, and goes in pieces of 64 KiB. It fails when no piece has gone out, and the agent has not answered on the other connection, for 10 s. That costs a handshake, and a frozen agent is noticed after 10 to 15 s and not 5.

Our first attempt turned keepalive off altogether, and hung: gRPC does not end a write that waits for its socket when the call is cancelled. So TCP gives up after 15 s.

**Test.** `test_a_slow_upload_is_not_taken_for_a_dead_agent` and `test_an_upload_ends_when_its_agent_freezes`.

With a channel of its own, an upload to a frozen agent ended with a bare "Broken pipe" in 4 of 20 runs of `test_an_upload_ends_when_its_agent_freezes`. The client had asked its other channel whether the connection was broken. It now asks the upload's.

## TCP gave up after 3 s, and not 15

**How it showed.** The first of those tests failed once at a load of 180. With a quarter or more of an upload's packets dropped at random, two runs of two failed, each about 3 s after its last progress.

**The cause.** The upload's channel set its timeout a second time, and gRPC goes by the first value. `strace` showed a `TCP_USER_TIMEOUT` of 3000. We had guessed that the kernel counted 15 s from the start of a long recovery.

**The fix.** The timeout is set once. No other channel sets an argument twice.

**What it cost.** An upload to a frozen agent takes longer to end: its test took up to 29 s on a busy machine.

**The test.** `test_nor_is_one_whose_packets_are_lost_for_five_seconds`.
