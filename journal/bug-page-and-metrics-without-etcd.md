# A host without etcd hid its troubles

**Found by** an independent check of the page and the metrics.

**How it showed.** For a host that was cut off from etcd alone, the page said that its agent did not answer, and hid its quarantine. A VM that died meanwhile was in no metric.

**Causes.** The page took `unreachable` for a silent agent. The count of lost VMs came only from the registry's answer.

**Fix.** The page goes by whether the agent has answered. The agent counts a death when it sees it, and the registry's next answer corrects the count.

**Cost.** None that we know of.

**Test.** `test_a_host_that_only_lacks_etcd_is_shown_with_its_troubles`.
