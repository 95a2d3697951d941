"""Distance is no fault."""

import contextlib

from harness import apply_herd

from .network import HUB, DelayLine


@contextlib.contextmanager
def far_from_the_centre(network, hosts, round_trip_s):
    """All that comes to these hosts is so late, except what they send to each other."""
    hub = network.hub
    with contextlib.closing(DelayLine(hub, round_trip_s)) as line:
        for device in ("all", line.DEVICE):
            hub.configure(f"conf/{device}/rp_filter", 0)
        hub.configure(f"conf/{line.DEVICE}/accept_local", 1)
        centre = ["lo", *(f"to-{name}" for name in network.nodes if name not in hosts)]
        rules = [f"iif {way} to {network.ip[host]} lookup 7" for way in centre for host in hosts]
        route = f"route add default dev {line.DEVICE} src {HUB} table 7"
        lines = [f"link set {line.DEVICE} up", route, *(f"rule add {rule}" for rule in rules)]
        hub.run("ip -batch -", lines)
        try:
            yield
        finally:
            hub.run("ip -batch -", [f"rule delete {rule}" for rule in rules])


def test_hosts_that_are_600_ms_away_are_ready_and_can_be_drained(rig):
    apply_herd(rig)
    with far_from_the_centre(rig.network, ("a", "b"), 0.6):
        assert {host["state"] for host in rig.cli("host", "list")} == {"ready"}
        assert rig.placement() == {("a", "running")}
        assert rig.cli("drain", "a", "--to", "b")["state"] == "committed"
