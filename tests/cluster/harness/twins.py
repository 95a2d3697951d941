"""Guests that move, beside twins that do not."""

from .memory import snapshot
from .scenarios import write_scenario

STEPS = 12_000


def family(path, steps=STEPS, content="random"):
    """Every kind of sharing and of workload that a scenario can have, at 2,000 steps a second."""
    sets = [
        {"name": "web", "count": 4, "template": "web", "merged_fraction": 0.2},
        {"name": "db", "count": 1, "template": "db", "write_bytes": 100, "drift_s": 0.5},
        {"name": "replica", "count": 3, "clone_of": "db-0", "private_fraction": 0.2},
        {"name": "heir", "count": 1, "clone_of": "replica-0", "private_fraction": 0},
        {"name": "storm", "count": 3, "template": "web", "lockstep_reads": True, "zipf": 0},
        {"name": "splitter", "count": 2, "template": "db", "cow_fraction": 0.3, "split_limit": 0.5},
        {
            "name": "bursty",
            "count": 2,
            "template": "db",
            "working_set": 0.1,
            "burst": {"every_s": 1, "for_s": 0.1, "factor": 4},
        },
    ]
    pace = {"writes_per_s": 100, "reads_per_s": 1900, "max_steps": steps}
    templates = [
        {"name": "web", "size": "2MiB", "zero_fraction": 0.1},
        {"name": "db", "size": "3MiB", "content": content},
    ]
    return write_scenario(path / "family.toml", templates, [pace | keys for keys in sets])


class Twins:
    """The same scenario on host `a` of two clusters. Only `cluster` is to be migrated in."""

    def __init__(self, make_cluster, scenario, *flags):
        self._stayed, self.cluster = make_cluster(), make_cluster()
        for cluster in (self._stayed, self.cluster):
            cluster.add_hosts("a", "b")
        for cluster in (self._stayed, self.cluster):
            self.names = cluster.apply(scenario, *flags)

    def assert_alike(self, across_drains=False):
        """Of guests that moved in separate drains only the templates are still shared."""
        for cluster in (self._stayed, self.cluster):
            cluster.wait_for_steps(STEPS)
        assert {vm["steps"] for vm in self.cluster.vms().values()} == {STEPS}
        moved, stayed = (snapshot(each, self.names) for each in (self.cluster, self._stayed))
        if across_drains:
            assert moved.contents == stayed.contents
        else:
            moved.assert_equals(stayed)
        self.cluster.assert_no_leaks()
