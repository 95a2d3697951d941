# An order whose reply was lost acted twice, or failed and still acted

Independent checks found the first three with real processes, and we found the rest by reading.

| how it showed | the cause |
| --- | --- |
| `vm label` and `rule create` undid a later order, and a pinned VM was then moved. One `fleet retry` ran a hook twice. | The void second run of the write was taken for a lost race. |
| `host uncordon`, `rule delete` and `vm label` said only that etcd did not answer, and took effect. | Only deletions added a doubt to that error. |
| `vm label a b` failed because `b` had just been deleted, and left `a` labelled, with no event. | It returned at the first failure. |
| `host cordon` could undo a later uncordon. | It cordoned again until it read its own cordon. |
| `host delete` could say that the host had changed, after deleting it. | It looked for its own value, which a returning agent replaces. |
| A late write could replace a renewed certificate, or erase the note of a forgotten hook. | They had no condition. |

**The fix.** Each write has [a receipt](orders.md) and a condition. `vm label` records, enforces and names the labels that it changed before a failure.

**The tests.** `Orders.ActAtMostOnceAndNeverAfterALaterOne`, `Receipts.*` and `test_orders.py`.

**What it cost.** See [the design](orders.md).
