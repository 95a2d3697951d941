# A member's renewal did not end the alert for its certificate

**How it showed.** An independent check of the metrics renewed `etcd.crt` by the guide. Agents went on giving the old date.

**The cause.** They went by the handshake of a connection that never ends.

**The fix.** A member sends its certificate's dates with each answer.

**The tests.** `test_an_agent_hears_of_a_members_renewal_on_the_connection_that_it_has`.

**What it cost.** Each answer has some 55 more bytes.
