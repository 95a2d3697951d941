# A long pipeline hung for good

**How it showed.** An independent check of VMs' clients found it. A redis-py pipeline of 10,000 `SET`s and `GET`s never ended.

**The cause.** The VM stops reading at 8 MiB of unread replies, and the library reads only when it has sent everything.

**The fix.** After 10 s of that, the next request gets an error, and the rest are read and dropped. The client then reads its replies, and finds the connection closed.

**What it cost.** A client that really means to pause for so long, with so much outstanding both ways, loses the rest of its pipeline too.

**The tests.** `test_a_pipeline_that_is_too_long_to_send_ends` fails without the fix.
