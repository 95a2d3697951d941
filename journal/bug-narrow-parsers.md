# Ordinary spellings were refused

**How it showed.** An independent check of Caravan as operators run it tried `400MB`, `400Mi`, `etcd` as an array, a space after a comma, and `certs issue --host a b`. It was known as K53.

**The cause.** The parsers were narrow.

**The fix.** They take all of those. It came with [the refused work](refused-work.md).

**The tests.** `test_an_agents_file_is_read_as_people_write_it` and `test_certificates_are_issued_for_several_at_once`.

**What it cost.** Nothing that we know of. It was not timed.
