# IPv6 addresses and long names were refused

**How it showed.** An independent check of Caravan as operators run it met both, and no guide said so (`field:ipv6-and-long-names-are-refused`). It was known as K52.

**The cause.** The parsers took neither.

**The fix.** [They do now](networks.md#ipv6-beside-a-running-guest). It came with [the refused work](refused-work.md).

**The test.** `test_vms_move_between_hosts_on_ipv6_and_their_clients_follow`.

**What it cost.** Nothing that we know of. It was not timed.
