"""P10 with real processes: on links far outside the target, a drain ends and no guest stands still.

The benchmark brings the link and the clients. Nothing here is about speed.
"""

import pytest
from harness import Cli, write_scenario

LONGEST_STOP_MS = 5000
# A client of a guest that has leave also waits for etcd, and it is a busy machine's process too.
SLACK_MS = 500
ROOMY = '[source]\nmemory = "256MiB"\n[destination]\nmemory = "256MiB"\n'
# They write about twice what 10 Mbit/s carries.
BUSY = {"count": 12, "writes_per_s": 50, "reads_per_s": 100, "cow_fraction": 0}


@pytest.fixture
def drain(tmp_path):
    """Runs a drain of like guests, holds it to P10, and returns its last status."""

    def run(size, guests, *flags):
        path = write_scenario(
            tmp_path / "guests.toml",
            [{"name": "base", "size": size}],
            [{"name": "guest", "template": "base"} | guests],
        )
        path.write_text(ROOMY + path.read_text())
        result = Cli()("bench", path, "--seed", 1, *flags, expect=None)
        status, seen = result["migration"], result["stall_ms"]["max"]
        assert [each for each in result["problems"] if "does not expect" not in each] == []
        assert status["state"] == "committed" or status["reason"]
        assert seen <= LONGEST_STOP_MS + SLACK_MS
        assert status["stall_ms"]["max"] == pytest.approx(
            seen, abs=seen / 10 + SLACK_MS + status["round_trip_ms"]
        )
        return status

    return run


def test_a_full_source_whose_link_dips_below_what_its_guests_write(drain):
    guests = BUSY | {"count": 6, "writes_per_s": 500, "zipf": 0}
    dip = "there=300kbit,at=50%,for=20s"
    drain("512KiB", guests, "--mbit", 10, "--source-free", "448KiB", "--weather", dip)


def test_a_post_copy_at_the_lowest_bandwidth(drain):
    guests = BUSY | {"count": 40, "private_fraction": 0.1}
    drain("256KiB", guests, "--mode", "postcopy", "--bandwidth", "1mbit")


def test_quiet_guests_commit_over_a_round_trip_of_a_second(drain):
    quiet = {"count": 2, "writes_per_s": 1, "reads_per_s": 10}
    assert drain("1MiB", quiet, "--rtt", "1s")["state"] == "committed"


def test_guests_that_write_many_times_their_bandwidth(drain):
    guests = BUSY | {"count": 40, "writes_per_s": 500}
    assert drain("256KiB", guests, "--bandwidth", "10mbit")["state"] == "committed"
