"""A guest's port, as real Redis clients see it."""

import pytest
from harness import SCENARIOS, Writers


@pytest.mark.sanitize
def test_writes_before_and_during_a_drain_are_all_there_after(cluster, mode):
    cluster.add_hosts("a", "b")
    names = cluster.apply(SCENARIOS / "lumenfield.toml", "--scale", "1/1024")
    with Writers(cluster, names[::8]) as writers:
        cluster.cli("drain", "a", "--to", "b", "--bandwidth", "500mbit", *mode)
        writers.wait_for_answers()

    vms = cluster.vms()
    assert cluster.placement() == {("b", "running")}
    for name, writer in writers.items():
        assert writer.client.trail[1:] == [vms[name]["address"]]
        assert writer.broken_requests == 0
    writers.assert_nothing_lost()
    cluster.assert_no_leaks()
