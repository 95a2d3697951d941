# Half of a refused transaction ran

**How it showed.** An independent check of VMs' clients found it. `redis-cli` was given `MULTI`, three `SET`s and `DISCARD`, and two of them were executed. So was the second half of a transaction whose `MULTI` had met `MOVED`.

**The cause.** The refusal was a close, and `redis-cli` connects again. An old address did not refuse `MULTI` at all.

**The fix.** The connection stays open at any address. Each request is refused until `EXEC` or `DISCARD`, and so are those that came together with that.

**What it cost.** A client that sends `MULTI` alone gets errors until it sends `DISCARD`.

**The tests.** `test_no_client_gets_a_part_of_a_transaction_executed` fails without the fix. `Order.ATransactionIsRefusedToItsEndWhereverTheGuestIs` has the recall.
