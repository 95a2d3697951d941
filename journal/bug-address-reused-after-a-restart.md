# An old address went to another VM too early, if the source's agent restarted

**How it showed.** An independent tester of the clients found it. A VM moved away, and its source's agent was restarted at once. With a nearly used-up range of ports, a new VM got the old address 527 s after it had closed, where ten minutes are promised,
and acknowledged a write that was meant for the other.

**The cause.** A new agent does not adopt the processes that only redirect. It counted the ten minutes from its own start, though they listen for up to 75 s more.

**The fix.** An earlier agent's ports rest for those 75 s as well.

**The test.** `test_an_earlier_agents_ports_rest_until_ten_minutes_after_its_redirects_can_end` fails without it.

**What it cost.** After a restart, those ports come back 75 s later.
