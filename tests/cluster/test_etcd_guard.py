"""A member of etcd that boots with an old or empty disk cannot help to undo a write."""

import shutil
from pathlib import Path

import pytest
from harness import wait_until
from harness.etcd_guide import DocumentedEtcd


@pytest.fixture
def etcd(make_cluster):
    return make_cluster(make_etcd=DocumentedEtcd).etcd


def boot(member):
    """Returns once the guard has said that it waits, or etcd has been started."""
    before = len(member.log())
    member.start()
    wait_until(lambda: "etcd" in member.log()[before:], "the member to say something")
    return "etcd-guard: waiting" in member.log()[before:]


def ask(etcd, name, command):
    url = etcd.settings[name]["CLIENT_URL"]
    done = etcd.run(f"ETCDCTL_ENDPOINTS={url} etcdctl --command-timeout 2s {command}")
    return done.returncode == 0 and (done.stdout.strip() or "nothing")


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_member_that_has_forgotten_a_write_waits_for_one_that_has_it(etcd, tmp_path, disk):
    one, two, three = etcd.members.values()
    data = etcd.settings["two"]["DATA"]
    two.freeze()
    shutil.copytree(data, tmp_path / "old")
    two.thaw()
    three.kill()
    wait_until(lambda: ask(etcd, "one", "put /outcome commit"), "the write")
    one.kill()
    two.kill()
    shutil.rmtree(data)
    if disk == "old":
        shutil.copytree(tmp_path / "old", data)

    assert boot(two) and boot(three)
    one.start()
    read = "get --print-value-only /outcome"
    assert wait_until(lambda: ask(etcd, "three", read), "a leader") == "commit"


def test_an_operator_can_vouch_for_a_member_whose_peer_is_gone(etcd):
    one, two, _ = etcd.members.values()
    one.kill()
    two.kill()
    assert boot(two)
    vouched = Path(etcd.settings["two"]["DATA"] + ".vouched")
    vouched.touch()
    wait_until(lambda: ask(etcd, "two", "put /key value"), "a write")
    assert not vouched.exists()


def test_a_member_starts_while_etcd_is_full(etcd):
    etcd.members["three"].close()
    etcd.start_member("three", "existing", ETCD_QUOTA_BACKEND_BYTES="1")

    def full():
        ask(etcd, "three", "put /key value")
        return "NOSPACE" in str(ask(etcd, "three", "alarm list"))

    wait_until(full, "the alarm")
    etcd.members["two"].kill()
    etcd.members["two"].start()
    wait_until(lambda: ask(etcd, "two", "get /key"), "the member to answer")
