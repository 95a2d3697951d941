"""An agent outwaits the lease of a forerunner that is gone, however long etcd makes that last."""

import json
import os

from harness import Daemon, free_address, wait_until
from harness.intruder import etcdctl


def test_an_agent_on_another_port_outwaits_a_lease_that_etcd_has_prolonged(cluster, tmp_path):
    host = cluster.add_host("a")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    vm = cluster.cli("vm", "create", "x", "--host", "a", "--template", "t")

    def lease():
        found = etcdctl(cluster, "operator", "get", "/caravan/hosts/a/alive", "-w", "json")
        return json.loads(found.stdout).get("kvs", [{}])[0].get("lease")

    # Each new leader of etcd does the same.
    renewal = ["lease", "keep-alive", f"{wait_until(lease, 'a sign of life'):x}"]
    command = ["etcdctl", f"--endpoints={cluster.etcd.url}", *renewal]
    with Daemon(command, tmp_path / "renewal", os.environ | {"ETCDCTL_API": "3"}) as renewer:
        wait_until(lambda: "keepalived" in renewer.log(), "the lease to be renewed")
        host.kill_agent()
        host.command[host.command.index("--listen") + 1] = free_address()
        host.begin_start()
        wait_until(lambda: "yet to end" in host.log() or not host.running(), "its patience to end")
    host.wait_until_it_answers()
    assert cluster.vms()["x"]["pid"] == vm["pid"]
