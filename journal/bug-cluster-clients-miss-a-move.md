# Two of redis-py's cluster clients did not follow a move

**How it showed.** An independent check of VMs' clients found it. A `RedisCluster` with a name failed for good after a drain, and the asyncio one failed its first command.

**The cause.** The old address answered `CLIENT SETNAME` with `MOVED`. And `MOVED` named slot 0, which counts on the client to ask for the layout after ten redirections. The asyncio client only connects again.

**The fix.** An old address answers `CLIENT`, `SELECT` and `CONFIG`. The asyncio client's bug stays open, since [counting its redirections](bug-counted-redirections-strand-clients.md) did more harm.
If `MOVED` always named the key's slot, then by the library's code a client would learn only the slots that it uses within the minute, and lose the others for good when the old address closes.

**What it cost.** Nothing.

**The tests.** `test_a_named_cluster_client_learns_the_whole_layout_at_a_move` fails without the fix. `test_asyncios_cluster_client_follows_each_move` is expected to fail.
