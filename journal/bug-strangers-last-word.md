# A stranger's last word ran a group on two hosts

An independent check of 411e67d reported it.

Cases: `commit:flapping_link_runs_the_group_on_two_hosts`, `links:next_agents_abort_runs_the_group_on_two_hosts` and
`links:strangers_abort_undoes_a_round_that_has_committed`.

**How it showed.** The source lost the link and etcd just after its leave, and the destination committed. The path came back, failed, and came back again.
The source then ran the VMs too, for good, and clients lost writes.

**The cause.** An agent that does not have a migration answered a dial for it with `Abort`, which means that no commit has won. Such a *stranger* cannot know that.
The source distrusted an `Abort` only while it was waiting for a link. The first answer ended that wait, so it believed the second, which came by a dial that had been under way.
That rule was in `Source`, where the exploration did not see it.

**The fix.** Both ends now hold to one rule in the protocol: only the destination that took the offer has a last word.

- `link::admit` lets the peer speak only by the first link, or by one that began with `Resumed`. Anybody else's `Abort` counts as `Failing`, and the rest of what it says is dropped,
  except for a word. This alone protects a source from a destination of the earlier version.
- A destination that has had no offer says `Failing`, and says `Abort` only in answer to the source's.
- The source also closes a link that arrives after it has stopped waiting for one.

**The tests.** The three tests of `tests/sim/strangers_test.cc` fail without the fix, and so does `Exploration.TheCommitOfOneGuest`, in which a stranger may now answer at any time.
The seeds now have paths that flap: a dial may be slow or fail half way, its greeting may arrive late, and a new link may be cut at once. With every judge on,
2 of the first 2,000 seeds showed the bug. It is planted as `stranger-has-the-last-word`.

**The cost.** The messages are as they were. If a destination gives up just before the offer reaches it, the source waits up to 3 s for a last word that does not come. Its VMs run meanwhile.
At first a source in doubt also waited for etcd if the destination had ended the migration during a cut. That [has been mended](bug-last-word-not-repeated.md).

**Checked.** An independent check read the rule against retried rounds and repeated first dials, ran fresh seeds, and cut a real source off from its peer and from etcd at the commit, with an agent of 411e67d at either end. No VM ran twice.
