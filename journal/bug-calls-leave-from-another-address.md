# A host with two addresses could not drain through the guide's firewall

**How it showed.** An independent check of Caravan as operators run it saw its packets dropped (`field:calls-leave-from-another-address`). It was known as K51.

**The cause.** It dialled from the address that routing chose.

**The fix.** It [dials from the one that it listens on](networks.md#where-a-connection-leaves-from). It came with [the refused work](refused-work.md).

**The test.** `test_calls_and_migrations_leave_from_their_own_addresses`.

**What it cost.** Firewalls must admit that address.
