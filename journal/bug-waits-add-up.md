# A client's waits added up to more than P4 allows

Independent checks found it, as they repeated an earlier case.

Case: `endings:lease_grows_on_a_trickling_link`, which failed now and then after [its first fix](bug-lease-behind-a-queue.md).

**How it showed.** On a short path whose way back had fallen to a few hundred kbit/s, a lent VM's client waited 1.45 s in the simulator, and once 1.7 s with real processes.
With a round trip of 490 ms and no fault, a client of a post-copy waited 5.3 s (range seed 738012).

**Causes.**

- The destination timed each page and each receipt by itself, but one request can wait for the handover, a page, a lease and a receipt in turn.
- The news that a guest was returned had to cross the queue of the way back, and meanwhile the source went on granting the leases that were ahead of it.
- The destination took a path of 1 ms for one of 7 ms, since the copy's own messages were ahead of every heartbeat. So it asked for longer leases than a short path allows.
- On a long path, a guest that had come home was handed over again before its clients had been sent home, so they missed it.

**Fix.** The destination goes by the whole wait of a guest's clients (`Borrower::client_waiting_since`). It ends a loan without leave when that reaches 600 ms on a short path, or 3 s on any.
On a short path it also asks for no lease that would run beyond 800 ms of that wait, so the source runs the guest by 900 ms even if no news reaches it. Only shorter leases are asked for, so P3 is not touched.
A path counts as short if its round trip seems to be under 20 ms. A guest rests at home until the destination has heard of its return ([bug-stall-figure.md](bug-stall-figure.md)).

**Tests.** `Trickle.*`. In 48 simulated trickles of 0.1 to 1.2 Mbit/s the longest wait was 943 ms, and in seed 738012 it was 1.9 s. With real processes the case still failed now and then, for [further causes](bug-slow-link-ends-loans.md#the-waits).

**Cost.** On a path of 5 to 20 ms, a lease lasts at most 700 ms, where it could last up to 1 s. All guests of a drain share a lease, so behind a queue one guest's late reply can send the others home too.
Drains on links that their guests' checkpoints overload can take longer. A post-copy of 37 guests at 1.9 Mbit/s (range seed 21) took 27 s where it took 6 s, and the other modes take 35 s as before.

## A slow guest that took no step for 5.0 s

This was seen in the work that ended with 09f7980, in range seed 731027 and in seeds 740030456 and 740040008 with `--random-planner`. None of them shows it on this code.
By reading, it breaks no promise: between two stops a guest runs at home for 200 ms and answers its clients, and one that takes only a few steps a second may have none due in that time.
