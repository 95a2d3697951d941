# Why two hosts never send a client to each other

## The problem

On a busy machine, a client in `test_clients.py` was redirected more often than its VM had been handed over and recalled. 80774d6 took that bound out of the test.
That was wrong, since the test was right. A destination that ended a loan by itself sent clients home at once, while the source sent them back until it had heard the news.

In simulated time, a `Returned` that was 50 ms late had one request redirected 1,626 times. With the source's agent frozen, it was 32,186 times in a second, and
it did not end. `RedisCluster` gives up after 16.

## The options

1. **The destination sends clients home only on the source's say-so, and closes their connections otherwise.** This is one rule, and it is safe. But during a cut nobody would be sent home,
   so a client that knows only the destination's address would fail for as long as the cut lasts, while its VM runs. We did not build it.
2. **The source's redirection is part of the lease.** Its guest stops redirecting by itself, and the destination waits for the source or for that instant. With this alone, 35 of 4,000 seeds still had a loop.
   A source that has given leave must redirect without end, since the destination may commit without it, and a destination cannot tell a lost leave from none.
3. **The second, and the first wherever a leave may have been given.** That is once the destination has sent the digests of the whole round. We chose this, and no seed has a loop.

The destination knows that the source has heard when it is recalled, or when a heartbeat that followed its `Returned` is answered. So there is no new message.
At first any answer counted, and 10 of 2,000 seeds had a loop as a new link came up, since the `Returned` had been lost with the old one.

A client can now wait at the destination after its guest has gone home, so the destination counts that wait in the stall.

Every simulated client now counts its redirections, and the bound is back in `test_clients.py`.
