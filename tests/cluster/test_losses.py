"""P9: a VM that has been called lost stays so."""

import os
import signal

from harness import FAILED, apply_herd, wait_until
from harness.intruder import etcdctl


def test_a_lost_vm_stays_lost_while_its_host_is_down(cluster):
    a, _ = cluster.add_hosts("a", "b")
    lost, other = apply_herd(cluster, count=2)
    os.kill(cluster.vms()[lost]["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.vms()[lost]["state"] == "lost", "the loss")

    def on_record():
        cluster.vms()
        return etcdctl(cluster, "operator", "get", "--prefix", "/caravan/hosts/a/lacks/").stdout

    wait_until(on_record, "etcd, which a busy machine can hold up")
    a.kill()
    vms = cluster.vms()
    assert (vms[lost]["state"], vms[other]["state"]) == ("lost", "unknown")
    assert "--force" in cluster.cli.error("vm", "delete", lost, expect=FAILED)
