# An agent's death while it noted the leave parted a group

An independent check of 411e67d reported it.

**How it showed.** `commit:agents_death_while_noting_the_leave_parts_the_group`. Some VMs ended up on each host.

**The cause.** The destination puts the guests of a round in doubt one by one. Its next agent ended those that it had not reached, and committed the rest.

**The fix.** Every guest of the round first gets the round's name and loses its expiry. Only then is any put in doubt. An adopting agent that finds one guest of a round in doubt does the same for the others.
It completes the round rather than refusing it, since these may be the only copies. The protocol is as it was: the noting has only become atomic.

**Test.** `Adoption.ALeaveThatWasHalfNotedIsForTheWholeRound`. It covers the adoption. The order of the two passes is covered only by the case above, since the simulator cannot stop an agent between two stores.

**What it cost.** If the agent dies in the first pass, the copies that it has reached wait for the next agent, as copies with leave do, and do not end after 3 s.

**An independent check** only read the code, together with that of retried rounds, and found no hole: the round that bears the migration's own name is always the whole group, and is never retried once the destination has taken leave.
