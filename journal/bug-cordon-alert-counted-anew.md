# The alert for a forgotten cordon counted anew after each outage

**Who found it.** An independent check of the monitoring.

**How it showed.** `CaravanCordonForgotten` never fired if the registry was away once in three days.

**The cause.** An agent leaves `caravan_cordoned` out while it lacks the registry, and a gap resets a rule's `for`.

**The fix.** The rule asks that the host was cordoned three days ago, and in every sample since. That costs Prometheus a look at three days of one series for each host.

**The test.** "a cordon that lasts for days is pointed out", in `packaging/prometheus/alerts_test.yml`.
