"""`drain --local`: a site that reaches no member. tests/explore has the races."""

import shutil

from harness import (
    BAD_INPUT,
    DONE,
    FAILED,
    REFUSED,
    UNSETTLED,
    Writers,
    apply_herd,
    snapshot,
    wait_until,
)
from test_saves import as_host


def add_site(cluster, names="ab"):
    prefix = ("env", "CARAVAN_FAULT_POINTS=.")
    return introduce(cluster, [cluster.add_host(name, prefix=prefix) for name in names])


def introduce(cluster, hosts):
    """Each host gets `root`, its own command line, and has the others' records in its file."""
    for host in hosts:
        host.root = as_host(cluster, host.name, host)
        await_news(host, *(f"\n\x01{other.name}\x1a" for other in hosts if other != host))
    return hosts


def await_news(host, *texts):
    file = host.state_dir / f"{host.name}.site"
    wait_until(
        lambda: file.exists() and all(text.encode() in file.read_bytes() for text in texts),
        f"{host.name} to keep {texts}",
    )


def start_alone(*hosts):
    for host in hosts:
        host.begin_start()
    for host in hosts:
        wait_until(
            lambda: host.root("host", "show", host.name, expect=None).get("pid") == host.pid,
            f"the agent of {host.name}",
        )


def drain(source, destination, *flags, **options):
    return source.root("drain", source.name, "--local", "--to", destination.name, *flags, **options)


def states(host):
    return {vm["name"]: vm["state"] for vm in host.root("vm", "list")}


def await_states(host, names, state="running"):
    wanted = dict.fromkeys(names, state)
    wait_until(lambda: states(host) == wanted, f"{host.name} to have {wanted}")


def await_status(host, id, field, value):
    wait_until(lambda: host.root("migration", "show", id)[field] == value, f"{field} {value}")


def await_records(cluster, names, host, state="running"):
    def recorded():
        return {name: (vm["host"], vm["state"]) for name, vm in cluster.vms().items()}

    wanted = dict.fromkeys(names, (host.name, state))
    wait_until(lambda: recorded() == wanted, f"the registry to say {wanted}")


def test_the_registry_learns_of_two_drains_from_the_last_destination_alone(cluster):
    a, b, c = add_site(cluster, "abc")
    names = apply_herd(cluster, "--paused", count=3)
    before = snapshot(cluster, names)
    cluster.etcd.kill()
    a.kill_agent()
    b.kill()
    start_alone(a, b)

    assert "b, c" in a.root("drain", "a", "--local", expect=BAD_INPUT)["error"]
    first = drain(a, b)
    assert (first["committed_vms"], first["source_empty"]) == (names, True)
    await_status(b, first["id"], "state", "committed")
    assert "cordoned" in drain(b, a, expect=REFUSED)["reason"]
    assert sorted(drain(b, c, "--commit", "each")["committed_vms"]) == names
    a.kill()
    b.kill()

    cluster.etcd.start()
    await_records(cluster, names, c, "paused")
    snapshot(cluster, names).assert_equals(before)
    a.start()
    wait_until(lambda: a.show()["state"] == "cordoned", "the registry to hear of the cordon")
    assert a.show()["vms_lost"] == 0


def test_a_drain_that_waits_for_the_uplink_gives_way_to_a_local_one_under_the_rules(cluster):
    a, b = add_site(cluster)
    names = apply_herd(cluster, count=3)
    cluster.cli("vm", "label", "web-0", "web-1", "role=db")
    cluster.cli("rule", "create", "databases", "--apart", "role=db")
    await_news(a, "databases")
    with Writers(cluster, names) as writers:
        waiting = cluster.begin_slow_drain("--mode", "precopy", bandwidth="1mbit")
        a.root("migration", "pause", waiting, expect=(DONE, UNSETTLED))
        await_status(a, waiting, "waits_for", "operator")
        cluster.etcd.kill()
        a.root("migration", "set", waiting, "--bandwidth", "unlimited")
        a.root("migration", "resume", waiting)
        await_status(a, waiting, "waits_for", "etcd")
        assert waiting in drain(a, b, expect=FAILED)["error"]
        a.root("migration", "cancel", waiting, expect=(DONE, UNSETTLED))
        for host in (a, b):
            await_status(host, waiting, "state", "aborted")

        assert drain(a, b, "--except", "web-0")["remaining_vms"] == ["web-0"]
        assert "rule databases keeps web-0 apart" in drain(a, b, expect=REFUSED)["reason"]
        last = drain(a, b, "--ignore-rules")["id"]
        writers.wait_for_answers()
    cluster.etcd.start()
    await_records(cluster, names, b)
    writers.assert_nothing_lost()
    wait_until(
        lambda: cluster.cli("migration", "show", last, expect=None).get("state") == "committed",
        "the registry to list the drain",
    )


def strike(source, destination):
    """Kills both agents just after the commit of a local drain, which the source has not heard."""
    reached = destination.stop_at("won", also=[source])
    words = ("drain", source.name, "--local", "--agent", source.address)
    with source._cli.daemon(source.directory / "drain", *words):
        reached()
    source.kill_agent()
    destination.kill_agent()


def test_vms_wait_for_a_destination_that_fails_in_the_commit_and_then_run_once(cluster):
    a, b = add_site(cluster)
    names = apply_herd(cluster, count=2)
    with Writers(cluster, names) as writers:
        cluster.etcd.kill()
        strike(a, b)
        start_alone(a)
        assert states(a) == dict.fromkeys(names, "unknown")
        start_alone(b)
        # The source takes them back if the destination is slow to list them.
        ends = [{}, dict.fromkeys(names, "running")]
        wait_until(lambda: sorted(map(states, (a, b)), key=len) == ends, "one host to run them")
    cluster.etcd.start()
    await_records(cluster, names, a if states(a) else b)
    writers.assert_nothing_lost()


def test_an_arbiter_with_an_old_file_lets_no_source_take_its_vms_back(cluster):
    a, b = add_site(cluster)
    names = apply_herd(cluster, count=2)
    cluster.etcd.kill()
    strike(a, b)
    notes = b.state_dir / "b.local"
    unlisted = shutil.copytree(notes, cluster.directory / "old")
    start_alone(b)
    await_states(b, names)
    b.kill_agent()
    shutil.rmtree(notes)
    unlisted.rename(notes)

    start_alone(a, b)
    wait_until(lambda: a.root("host", "show", "a")["vms_set_aside"] == names, "the quarantine")
    assert states(b) == dict.fromkeys(names, "running")


def test_an_operator_runs_the_vms_of_a_destination_that_is_gone(cluster):
    a, b = add_site(cluster)
    names = apply_herd(cluster, count=2)
    with Writers(cluster, names) as writers:
        cluster.etcd.kill()
        strike(a, b)
        b.kill()
        start_alone(a)
        a.root("vm", "resume", *names, expect=FAILED)
        assert len(a.root("vm", "resume", *names, "--force")) == len(names)
        writers.wait_for_answers()
    assert "cannot reach host b" in drain(a, b, expect=REFUSED)["reason"]
    cluster.etcd.start()
    await_records(cluster, names, a)
    b.start()
    cluster.cli("drain", "a", "--to", "b")
    writers.assert_nothing_lost()


def test_a_link_that_is_too_slow_for_the_deadline_leaves_the_vms_to_the_disk(cluster):
    a, b = add_site(cluster)
    names = apply_herd(cluster, count=2)
    cluster.etcd.kill()
    status = drain(a, b, "--bandwidth", "1mbit", "--deadline", "2s", "--to-disk")
    assert (status["saved_vms"], status["source_empty"]) == (names, True)
