"""Hosts get notice at full size: a thousand forks on one, or a fifth of a site at once."""

import contextlib
import re
import time

import grpc
import pytest
from harness import wait_until
from harness.intruder import api_channel, decoded, encoded
from harness.scenarios import SCENARIOS
from test_reports import in_background

pytestmark = [pytest.mark.thorough, pytest.mark.timeout(900)]

MBIT = 100


def apply_forks(cluster):
    """The sandboxes at 1/256, with a hundredth of their reads and writes."""
    text = (SCENARIOS / "sandboxes.toml").read_text()
    path = cluster.directory / "forks.toml"
    path.write_text(re.sub(r"(_per_s = )(\d+)", lambda m: f"{m[1]}{int(m[2]) / 100}", text))
    return cluster.apply(path, "--scale", "1/256")


def watch_order(cluster, id, until):
    """Each status that the source gives, undecoded so as not to slow it."""
    name, statuses = encoded("api.Name", f'name: "{id}"'), []
    with api_channel(cluster, "a", "operator") as channel:
        while (left := until - time.monotonic()) > 0:
            with contextlib.suppress(grpc.RpcError):
                statuses.append(channel.unary_unary("/caravan.api.Drains/GetDrain")(name, left))
            time.sleep(max(0, min(0.1, until - time.monotonic())))
    return statuses


@pytest.mark.parametrize("floors", [0.5, 1.2, 2])
def test_no_fork_that_was_called_in_time_is_lost(cluster, floors):
    a, _ = cluster.add_hosts("a", "b", memory="2GiB")
    apply_forks(cluster)
    limit = ("--bandwidth", f"{MBIT}mbit")
    footprint = cluster.cli("drain", "a", "--dry-run", *limit)["footprint_bytes"]
    seconds = floors * footprint * 8 / MBIT / 1e6
    deadline = time.monotonic() + seconds
    wave = cluster.cli("drain", "a", "--deadline", f"{int(1000 * seconds)}ms", *limit, "--detach")
    statuses = watch_order(cluster, wave["id"], deadline)
    a.kill()

    texts = (decoded("api.Drain", status) for status in statuses)
    called = {vm for text in texts for vm in re.findall(r'vms_in_time: "(.*)"', text)}

    def saved():
        vms = cluster.vms().items()
        return {name for name, vm in vms if (vm["host"], vm["state"]) == ("b", "running")}

    wait_until(lambda: called <= saved(), "all that were called in time to run on b")
    print(f"{seconds:.1f} s: {len(called)} called in time, {len(saved())} saved")
    assert called or floors < 2


def test_a_fifth_of_a_site_gets_notice_and_a_destination_dies(cluster, fleet):
    fleet.add_site("oslo", full=10, spares=0, memory="7MiB", vms=8)
    rack = ("oslo0", "oslo1")
    leaving = {name for name, vm in cluster.vms().items() if vm["host"] in rack}
    _, result = in_background(cluster, "drain", *rack, "--deadline", "2m", "--bandwidth", "1mbit")

    def copying():
        legs = cluster.cli("migration", "list")
        return [leg for leg in legs if leg["state"] == "copying" and not leg["committed_vms"]]

    victim = wait_until(copying, "a wave")[0]["destination"]
    cluster.hosts[victim].kill()
    code, done = result()

    assert code == 0 and done["empty_hosts"] == list(rack)
    assert not {leg["destination"] for leg in cluster.cli("migration", "list")} & set(rack)
    vms = cluster.vms()
    assert {vms[name]["state"] for name in leaving if vms[name]["host"] != victim} == {"running"}
