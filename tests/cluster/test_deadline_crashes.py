"""A drain with a deadline goes on after a crash at either end."""

from contextlib import contextmanager

from harness import FAILED, Writers, wait_until
from harness.daemon import process_state

# At this rate the large VM would take minutes, so it is never in the first wave.
DRAIN = ("drain", "a", "--deadline", "1h", "--bandwidth", "2mbit")
SIZES = {"small": "256KiB", "large": "32MiB"}


@contextmanager
def draining(cluster):
    cluster.add_host("a", memory="64MiB")
    for name, size in SIZES.items():
        cluster.cli("template", "create", name, "--host", "a", "--size", size)
        cluster.cli("vm", "create", name, "--host", "a", "--template", name, "--writes-per-s", 0)
    cluster.cli("vm", "label", "small", "priority=1")
    with (
        Writers(cluster, ["large"]) as writers,
        cluster.cli.daemon(cluster.directory / "drain", *DRAIN) as command,
    ):
        yield command
    writers.assert_nothing_lost()


def finish(cluster, command):
    """Lifts the limit of whichever migration follows, and gives the command's exit code."""

    def over():
        for each in cluster.cli("migration", "list"):
            if each["vms_in_time"] and each["state"] in ("copying", "lent"):
                lift = ("migration", "set", each["id"], "--bandwidth", "unlimited")
                cluster.cli.run(*lift, expect=None)
        return not command.running()

    wait_until(over, "the command to end")
    return command.exit_code()


def test_a_destination_that_dies_before_its_word_holds_up_only_that_wave(cluster):
    b = cluster.add_host("b", memory="256MiB", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    cluster.add_host("c", memory="64MiB")
    (b.directory / "confirmed").touch()
    with draining(cluster) as command:
        wait_until(lambda: process_state(b.pid) == "T", "b to list its arrivals")
        b.kill()
        code = finish(cluster, command)
    vms = cluster.vms()
    assert vms["large"]["host"] == "c"
    # If b was very slow, the source has taken the first wave back.
    expected = (0, []) if vms["small"]["host"] == "c" else (FAILED, ["small"])
    assert (code, cluster.hosts["a"].show()["vms_set_aside"]) == expected


def test_it_outlives_the_sources_agent_and_calls_no_moved_vm_late(cluster):
    cluster.add_host("b", memory="64MiB")
    with draining(cluster) as command:
        wait_until(
            lambda: any(each["committed_vms"] for each in cluster.cli("migration", "list")),
            "the first wave",
        )
        command.freeze()  # It would give a source up that stays away for long.
        cluster.hosts["a"].kill_agent()
        cluster.hosts["a"].start()
        command.thaw()
        assert finish(cluster, command) == 0, command.log()
    assert "In time (2): small, large\na is empty" in command.log()
    assert cluster.placement() == {("b", "running")}
