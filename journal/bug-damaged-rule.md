# One damaged rule stopped `rule list`

**How it showed.** An independent check damaged one of two rules in etcd. `rule list` showed neither. `vm label` and `rule create` would have failed after taking effect.

**The cause.** Listings used the reader of those who must keep the rules, which rightly fails.

**The fix.** Listings show the sound rules and warn of the others. A move still fails, and names the `caravan rule delete` that ends the trouble.

**The test.** `test_a_damaged_rule_stops_moves_but_no_listing`.

**What it cost.** Nothing.
