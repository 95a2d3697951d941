# Two of redis-py's cluster clients did not follow a move

**How it showed.** An independent check of VMs' clients found it. A `RedisCluster` with a name failed for good after a drain, and the asyncio one failed its first command.

**The cause.** The old address answered `CLIENT SETNAME` with `MOVED`. And `MOVED` named slot 0, which counts on the client to ask for the layout after ten redirections. The asyncio client only connects again.

**The fix.** An old address answers `CLIENT`, `SELECT` and `CONFIG`. The asyncio client's bug stayed open, since [counting its redirections](bug-counted-redirections-strand-clients.md) did more harm.
If `MOVED` always named the key's slot, then by the library's code a client would learn only the slots that it uses within the minute, and lose the others for good when the old address closes.

**What it cost.** Nothing.

**The tests.** `test_a_named_cluster_client_learns_the_whole_layout_at_a_move` fails without the fix.

## The asyncio client

In redis-py 4.3.4 it asks for the layout within a command only after `CLUSTERDOWN`, or after five failures to connect.

**The fix.** A connection that has sent `COMMAND`, as these clients do after each layout, is a cluster client's. If it is told `MOVED` and comes back with the same lone request, it is told `CLUSTERDOWN` once (`redirector.h`).
The client then learns every slot, and repeats its command. The rule looks at one connection only, so equal requests of other clients do not matter. A first request always gets `MOVED`, since `redis-cli` sends `COMMAND` too.

**What it cost.** The libraries sleep for 250 ms after `CLUSTERDOWN`. The blocking client may pay that too, in place of eight more redirections, and uses up one of its three attempts.

**The tests.** `test_asyncios_cluster_client_follows_each_move`, now with eight clients, and `Order.OnlyAClusterClientThatComesBackIsMadeToAskForTheLayout`.

**What is open.** A client that several tasks use at once has further connections, which send nothing but their requests. With 2 to 6 tasks 1 to 4 commands failed, and with 30 tasks 29. They fail once, with "TTL exhausted", and are not executed.
`test_so_does_one_that_several_tasks_use_at_once` is expected to fail. We tried telling them the key's slot from their eleventh request on, but the client takes its connections in turn, so the figures above are with that. Such a connection cannot be told from a plain client's, which is promised `MOVED`, or from a blocking client's, which the key's slot strands.
To answer `CLUSTERDOWN` to every connection that repeats a request should mend it, but breaks the first of those, and was not built.
An independent tester found that a single task fails too, at every fifth move from the tenth on: `asyncio-client-fails-at-every-fifth-move`. By the library's code its count of redirections then reaches ten, and it goes on by a new connection.

## Predis went round for ever

**How it showed.** An independent check of VMs' clients found that Predis 1.1.10 never returned from its first command after a drain, and kept growing.

**The cause.** It reads the new layout at once, but keeps its connection for every slot except the one that `MOVED` names.

**The fix.** After 16 equal requests in a row by one connection, `MOVED` names the key's slot. redis-py has asked for the layout or given up by then, so it is not stranded as it was by a count for the whole VM.

**What it cost.** Predis makes 17 tries for each slot that it had used. A client that only polls an old address sees another slot than 0.

**The tests.** `Order.AConnectionThatKeepsComingBackIsToldItsKeysSlot` and `Slots.AreThoseOfRedis`. The check's script, which needs PHP, now reads its page.
