"""Where nobody can know what became of a VM, the commands say why."""

from harness import FAILED, apply_herd
from test_amnesia import restore
from test_awaited_hosts import wipe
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
    assert "etcd has forgotten why" in cluster.cli.error(*revival, expect=FAILED)
    c.start()
    cluster.await_recovery()
    assert "host c has VM" in cluster.cli.error(*revival, expect=FAILED)
    assert a.show()["vms_set_aside"] == [vm]
