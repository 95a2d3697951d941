"""`drain --to-disk`. test_saves.py has the resume, and tests/sim the races."""

import resource

import pytest
from harness import FAILED, MIB, REFUSED, Writers, apply_herd, snapshot, wait_until
from test_saves import as_host, files, wait_for


@pytest.mark.sanitize
def test_a_lone_host_saves_each_frame_once_and_may_be_switched_off(cluster):
    a, _ = cluster.add_hosts("a", "b")
    names = apply_herd(cluster, "--paused", size="16MiB", count=4)
    before = snapshot(cluster, names)
    trial = cluster.cli("drain", "a", "--to-disk", "--dry-run")
    assert trial["state"] == "fits" and trial["seconds"] > 0
    assert (a.show()["state"], files(a)) == ("ready", [])

    status = cluster.cli("drain", "a", "--to-disk")
    assert (status["saved_vms"], status["source_empty"]) == (names, True)
    assert files(a)[0].stat().st_size == status["wire_bytes"] < 1.02 * status["footprint_bytes"]
    assert (cluster.placement(), a.show()["state"]) == ({("a", "saved")}, "cordoned")
    assert "may be switched off" in cluster.cli.run("drain", "a", "--to-disk").stdout.decode()
    for command in ("vm pause web-0", "vm dump web-0", "drain a --to b"):
        assert "caravan vm resume" in str(cluster.cli.run(*command.split(), expect=FAILED))
    assert len(cluster.cli("vm", "resume", "web-0")) == len(names)
    snapshot(cluster, names).assert_equals(before)
    cluster.assert_no_leaks()


def test_a_save_that_fails_leaves_the_vms_running_and_so_does_a_false_alarm(cluster, herd):
    a = cluster.hosts["a"]
    unlimited = resource.RLIM_INFINITY
    with Writers(cluster, herd) as writers:
        resource.prlimit(a.pid, resource.RLIMIT_FSIZE, (MIB, unlimited))
        assert "too large" in cluster.cli("drain", "a", "--to-disk", expect=REFUSED)["reason"]
        assert (a.show()["state"], files(a)) == ("ready", [])
        resource.prlimit(a.pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
        writers.wait_for_answers()

        cluster.cli("drain", "a", "--to-disk", "--resume-after", "1s", "--detach")
        wait_until(lambda: "VMs have resumed" in a.log(), "the VMs to resume")
        writers.wait_for_answers()
    writers.assert_nothing_lost()


def test_a_host_that_is_cut_off_saves_by_its_own_certificate_and_keeps_its_cordon(cluster, herd):
    a = cluster.hosts["a"]
    root = as_host(cluster, "a", a)
    with Writers(cluster, herd) as writers:
        cluster.etcd.kill()
        assert "--agent" in cluster.cli.error("drain", "a", "--to-disk", expect=FAILED)
        status = root("drain", "a", "--to-disk")
    assert (status["saved_vms"], status["source_empty"]) == (herd, True)
    assert root("migration", "watch", status["id"])["state"] == "committed"
    cluster.etcd.start()
    wait_until(lambda: cluster.cli("host", "show", "a", expect=None).get("cordoned_by"), "a cordon")
    a.kill()
    a.start()
    wait_for(cluster, ("a", "running"))
    writers.assert_nothing_lost()


@pytest.mark.parametrize("flags", ["--to b", "--split", "--deadline 10m"])
def test_with_a_neighbour_it_saves_only_what_cannot_move(cluster, flags):
    cluster.add_host("a")
    cluster.add_host("b", memory="48MiB")  # About half of the VMs fit there.
    names = apply_herd(cluster, size="16MiB", private_fraction=0.5, writes_per_s=0)
    cluster.cli("vm", "label", "web-0", "role=till")
    cluster.cli("rule", "create", "tills", "--stay", "role=till")
    with Writers(cluster, names) as writers:
        status = cluster.cli("drain", "a", "--to-disk", *flags.split())
    assert sorted(status["committed_vms"] + status["saved_vms"]) == names
    assert status["source_empty"] and "web-0" in status["saved_vms"]
    wait_for(cluster, ("a", "saved"), ("b", "running"))
    cluster.cli("vm", "resume", *status["saved_vms"])
    writers.assert_nothing_lost()


def test_the_disk_takes_the_vms_that_the_link_would_not_move_in_time(cluster):
    cluster.add_hosts("a", "b")
    names = apply_herd(cluster, size="16MiB", private_fraction=0.5, writes_per_s=0)
    status = cluster.cli("drain", "a", "--to-disk", "--deadline", "8s", "--bandwidth", "1mbit")
    assert (status["saved_vms"], status["source_empty"]) == (names, True)


def test_a_roll_saves_the_vms_that_fit_nowhere_and_resumes_them(cluster, fleet):
    fleet.add_site("lima", full=2, spares=0, memory="5MiB", vms=6)
    cluster.add_host("alone", flags=("--label", "site=oslo"))
    cluster.cli("template", "create", "t", "--host", "alone", "--size", "1MiB")
    cluster.cli("vm", "create", "till", "--host", "alone", "--template", "t")
    before = cluster.placement()
    hook = f'find {cluster.directory} -path "*/$1.saves/*.save" | grep .'
    with Writers(cluster, sorted(cluster.vms())) as writers:
        assert "to its disk" in str(cluster.cli.run("fleet", "roll", "--to-disk", "--dry-run"))
        roll = cluster.cli("fleet", "roll", "--to-disk", "--exec", hook, "--no-restart")
        assert roll["state"] == "done" and cluster.placement() == before
        writers.wait_for_answers()
    writers.assert_nothing_lost()
    assert {host.show()["state"] for host in cluster.hosts.values()} == {"ready"}


def test_a_roll_fails_a_host_whose_save_its_hook_has_destroyed(cluster):
    a = cluster.add_host("a")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    cluster.cli("vm", "create", "till", "--host", "a", "--template", "t")
    hook = f"truncate -s 4096 {a.state_dir}/a.saves/*.save"
    roll = cluster.cli("fleet", "roll", "--to-disk", "--exec", hook, "--no-restart", expect=None)
    assert roll["state"] == "incomplete" and "it is back, but" in str(roll)
