"""A migration that waits for its link, for etcd or for its operator, and then goes on."""

import time

import pytest
from harness import BAD_INPUT, FAILED, MIB, PAGE, REFUSED, Twins, Writers
from harness import apply_herd, family, metrics, wait_until
from harness.helm import Helm

RESUME_S = 5  # P4
FREE_S = 10  # P5
CLIENT_TIMEOUT_S = 0.2  # A frozen host does not break its connections.
USUAL_MBIT = 20
SLOW_MBIT = 4  # While the test starts a command, so that the drain cannot end meanwhile.


def wait_for(cluster, id, obstacle):
    status = cluster.wait_for_migration(id, lambda s: s["waits_for"] == obstacle)
    assert status["state"] == "suspended"
    return status


def drain_half(cluster, helm, *flags):
    """Returns the id. The other half takes only two seconds, unless it is slowed down."""
    id = cluster.begin("drain", "a", "--to", "b", "--bandwidth", f"{SLOW_MBIT}mbit", *flags)
    helm.set_mbit(id, USUAL_MBIT)
    helm.wait_for(id, lambda status: 0 < status.footprint_bytes / 2 < status.wire_bytes)
    return id


def addresses(cluster):
    return {name: vm["address"] for name, vm in cluster.vms().items()}


def pages_sent(status):
    return status["shared_frames_sent"] + status["private_pages_sent"]


def assert_commits(cluster, id):
    status = cluster.outcome(id)
    assert (status["state"], status["waits_for"]) == ("committed", "nothing")
    assert status["shared_frames_resent"] == 0
    assert status["pages_verified"] * PAGE == status["unshared_bytes"]
    assert cluster.placement() == {("b", "running")}


def test_a_drain_outlives_a_destination_that_freezes(make_cluster, tmp_path, mode):
    twins = Twins(make_cluster, family(tmp_path))
    cluster, b = twins.cluster, twins.cluster.hosts["b"]
    with Writers(cluster, twins.names[::3], CLIENT_TIMEOUT_S) as writers, Helm(cluster) as helm:
        id = drain_half(cluster, helm, *mode)
        b.freeze()
        writers.wait_for_answers(RESUME_S)
        status = wait_for(cluster, id, "link")
        assert "lost the link to b" in status["reason"]
        assert (status["vms_lent"], status["rate_bytes_per_s"]) == (0, 0)
        writers.wait_for_answers(RESUME_S)
        b.thaw()
        assert_commits(cluster, id)
    writers.assert_nothing_lost()
    twins.assert_alike()


@pytest.mark.parametrize("host", "ab")
def test_a_link_that_stays_away_ends_the_migration_even_in_a_pause(cluster, herd, host):
    id = cluster.begin_slow_drain("--resume-within", "2s")
    cluster.cli("migration", "pause", id)
    cluster.hosts[host].freeze()
    if host == "a":
        cluster.hosts["b"].wait_for_frames(0, 2 + FREE_S)
    else:
        assert "did not come back within 2" in cluster.outcome(id)["reason"]
    cluster.hosts[host].thaw()
    assert cluster.outcome(id)["state"] == "aborted"
    cluster.hosts["b"].wait_for_frames(0, FREE_S)
    assert cluster.placement() == {("a", "running")}


@pytest.mark.parametrize("fault", ["kill", "kill_agent"])
def test_a_destination_that_is_known_to_be_dead_is_not_waited_for(cluster, herd, fault):
    id = cluster.begin_slow_drain("--resume-within", "1h")
    getattr(cluster.hosts["b"], fault)()
    assert cluster.outcome(id)["state"] == "aborted"


def test_a_finished_copy_waits_for_etcd_with_its_guests_at_home(cluster, http):
    def gauge(name):
        (value,) = (value for series, value in metrics(http["a"]).items() if name in series)
        return value

    id = cluster.begin_slow_drain(bandwidth=f"{SLOW_MBIT}mbit")
    cluster.etcd.freeze()
    with Helm(cluster) as helm:
        helm.set_mbit(id, USUAL_MBIT)
    wait_until(lambda: gauge('waits_for="etcd"') == 1, "it to wait for etcd")
    wait_until(lambda: gauge("migration_vms_lent") == 0, "the guests to come home")
    cluster.etcd.thaw()
    assert cluster.outcome(id)["state"] == "committed"


@pytest.mark.sanitize
def test_a_pause_brings_guests_home_sends_nothing_and_loses_nothing(make_cluster, tmp_path, way):
    twins = Twins(make_cluster, family(tmp_path))
    cluster, b = twins.cluster, twins.cluster.hosts["b"]
    home = addresses(cluster)
    with Writers(cluster, twins.names[::3]) as writers, Helm(cluster) as helm:
        id = drain_half(cluster, helm, *way, "--resume-within", "1s")
        helm.set_mbit(id, SLOW_MBIT)
        paused = cluster.cli("migration", "pause", id)
        helm.set_mbit(id, USUAL_MBIT)
        assert (paused["state"], paused["reason"]) == ("suspended", "paused by operator")
        staying = set(home) - set(paused["committed_vms"])
        assert {name: home[name] for name in staying}.items() <= addresses(cluster).items()

        time.sleep(5)  # Longer than a lost link, or an arriving guest's agent, is waited for.
        writers.wait_for_answers()
        later = cluster.migration(id)
        assert later["waits_for"] == "operator" and pages_sent(later) == pages_sent(paused)
        assert (later["vms_lent"], later["vms_throttled"]) == (0, 0)
        assert b.show()["frames_used"] > 0

        assert cluster.cli("migration", "resume", id)["state"] != "suspended"
        assert_commits(cluster, id)
    writers.assert_nothing_lost()
    twins.assert_alike(across_drains="each" in way)


def test_a_pause_outlasts_a_cut(cluster, herd):
    b = cluster.hosts["b"]
    id = cluster.begin_slow_drain("--mode", "postcopy", bandwidth=f"{SLOW_MBIT}mbit")
    paused = cluster.cli("migration", "pause", id)
    cluster.cli("migration", "set", id, "--bandwidth", f"{USUAL_MBIT}mbit")
    b.freeze()
    cluster.wait_for_migration(id, lambda s: "lost the link" in s["reason"])
    b.thaw()
    cluster.wait_for_migration(id, lambda s: s["reason"] == "paused by operator")
    time.sleep(0.5)
    assert pages_sent(wait_for(cluster, id, "operator")) == pages_sent(paused)
    cluster.cli("migration", "resume", id)
    assert_commits(cluster, id)


def test_a_paused_migration_can_be_cancelled_and_an_ended_one_takes_no_orders(cluster, herd):
    id = cluster.begin_slow_drain()
    cluster.cli("migration", "pause", id)
    assert cluster.cli("migration", "pause", id)["state"] == "suspended"
    assert cluster.cli("migration", "cancel", id)["state"] == "aborted"
    cluster.hosts["b"].wait_for_frames(0, FREE_S)
    for order in (["pause"], ["resume"], ["set", "--bandwidth", "1gbit"]):
        assert "has ended" in cluster.cli.error("migration", *order, id, expect=FAILED)


def test_the_bandwidth_is_lowered_and_lifted_in_mid_drain(cluster):
    cluster.add_hosts("a", "b")
    apply_herd(cluster, size="32MiB", count=4, writes_per_s=0)
    id = cluster.begin_slow_drain(bandwidth="20mbit")
    for rate in ("0mbit", "1kbit"):
        cluster.cli.error("migration", "set", id, "--bandwidth", rate, expect=BAD_INPUT)

    before = cluster.cli("migration", "set", id, "--bandwidth", "1mbit")
    assert before["bandwidth_bits_per_s"] == 1e6
    after = cluster.wait_for_migration(id, lambda s: s["seconds"] > before["seconds"] + 3)
    allowed = (after["seconds"] - before["seconds"]) * 1e6 / 8
    assert after["wire_bytes"] - before["wire_bytes"] < allowed + MIB

    # At 1mbit the rest would take minutes, which is longer than the test waits.
    cluster.cli("migration", "set", id, "--bandwidth", "unlimited")
    cluster.wait_for_migration(id, lambda s: s["state"] == "committed")


@pytest.mark.sanitize
def test_a_drain_without_a_link_gives_way_to_another_and_a_paused_one_does_not(cluster):
    cluster.add_hosts("a", "c")
    b = cluster.add_host("b", "12MiB")
    for host in "ac":
        cluster.cli("template", "create", host, "--host", host, "--size", "8MiB")
        cluster.cli("vm", "create", f"on-{host}", "--host", host, "--template", host)
    id = cluster.begin_slow_drain("--resume-within", "1h")
    cluster.cli("migration", "pause", id)
    other = ("drain", "c", "--to", "b")
    cluster.cli(*other, expect=REFUSED)

    cluster.hosts["a"].freeze()
    wait_until(
        lambda: cluster.cli(*other, "--dry-run", expect=None)["state"] == "fits", "room to be had"
    )
    assert b.show()["frames_used"] > 0, "a dry run takes nothing"
    cluster.cli(*other)
    cluster.etcd.freeze()  # Or the source may first read the abort there, which gives no reason.
    cluster.hosts["a"].thaw()
    cluster.hosts["a"].wait_for_log("needed the memory")
    cluster.etcd.thaw()
    assert "needed the memory" in cluster.outcome(id)["reason"]
    assert cluster.placement() == {("a", "running"), ("b", "running")}
    assert b.show()["frames_peak"] * PAGE <= 12 * MIB
    cluster.assert_no_leaks()
