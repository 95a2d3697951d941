"""Where nobody can know what became of a VM, the commands say why."""

from harness import FAILED, GuestClient, apply_herd, wait_until
from test_amnesia import restore
from test_awaited_hosts import wipe
from test_saves import files, wait_for
from test_second_copies import commit_unseen_by_a


def test_a_copy_is_not_revived_past_a_host_that_only_a_wiped_one_knew(cluster):
    a = cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    (vm,) = apply_herd(cluster, count=1)
    commit_unseen_by_a(cluster, (a, b))
    c = cluster.add_host("c")
    cluster.cli("migrate", vm, "--to", "c")
    b.kill()
    restore(cluster)
    wipe(b)
    a.start()
    cluster.await_recovery()
    revival = ("vm", "revive", vm, "--host", "a")
    assert "host b is new or was wiped" in cluster.cli.error(*revival, expect=FAILED)
    c.start()
    cluster.await_recovery()
    assert "host c has VM" in cluster.cli.error(*revival, expect=FAILED)
    assert a.show()["vms_set_aside"] == [vm]


def test_a_save_with_a_damaged_head_is_named_as_the_reason_for_lost_vms(cluster):
    a, _ = cluster.add_hosts("a", "b")
    (vm,) = apply_herd(cluster, count=1, writes_per_s=0)
    assert GuestClient(cluster.vms()[vm]["address"])("SET", 0, "kept")
    cluster.cli("drain", "a", "--to-disk")
    a.kill()
    (file,) = files(a)
    sound = file.read_bytes()
    file.write_bytes(bytes(64) + sound[64:])
    a.start()
    wait_for(cluster, ("a", "lost"))
    reason = f"{file} is damaged"
    wait_until(lambda: reason in cluster.vms()[vm]["note"], "the note to name the file")
    assert reason in cluster.cli.run("host", "show", "a").stdout.decode()

    a.kill()
    file.write_bytes(sound)
    a.start()
    wait_for(cluster, ("a", "running"))
    assert GuestClient(cluster.vms()[vm]["address"])("GETRANGE", 0, 0, 3) == b"kept"
    assert a.show()["save_warnings"] == []
