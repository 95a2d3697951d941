# There were no metrics without etcd

**Found by** an independent check of the metrics and alerts.

**How it showed.** An agent that restarted while etcd was away served its VMs, but `/metrics` gave 503. So `CaravanAgentDown` fired, and no other alert could. `caravan web` did the same.

**Cause.** The monitor opened together with the API, once the agent had caught up.

**Fix.** Metrics are given from the start, and those of VMs and memory as soon as the guests are adopted. A figure that only the registry can give has no metric until it is known. `caravan web` gives `caravan_fleet_etcd_up`. We also found that `caravan_vms{state="stopped"}` was documented and never given.

**Cost.** None that we know of.

**Tests.** `test_metrics_answer_without_etcd` and `test_an_agent_without_etcd_is_healthy_but_not_ready`.
