"""Real and simulated guests leave a host that has a deadline."""

import pytest
from harness import apply_herd, wait_until

from .rig import FAMILY, HEIRLOOM, Scribes


def test_a_family_keeps_its_connections_and_its_sharing_across_priorities(qemu):
    qemu.raise_family()
    apply_herd(qemu, count=2)
    qemu.cli("vm", "label", "child", "priority=1")
    qemu.cli("vm", "label", "parent", "priority=-1")
    with Scribes(qemu, FAMILY) as scribes:
        status = qemu.cli("drain", "a", "--deadline", "10m")
        qemu.hosts["a"].kill()
        scribes.wait_for_answers()
    first, *others, last = status["vms_in_time"]
    assert (first, len(others), last) == ("child", 3, "parent") and status["source_empty"]
    assert qemu.inherited_bytes() > HEIRLOOM


@pytest.mark.timeout(600)  # Without `./dev`, it also makes the template.
def test_a_vm_with_a_disk_holds_up_no_other(cloud):
    cloud.add_host("b")
    cloud.cli("vm", "create", "db", "--host", "a", "--template", "debian")
    cloud.cli("vm", "label", "db", "priority=-1")
    cloud.cli("template", "create", "sand", "--host", "a", "--size", "1MiB")
    cloud.cli("vm", "create", "web", "--host", "a", "--template", "sand", "--writes-per-s", 0)
    # Its base would take some minutes.
    words = ("drain", "a", "--deadline", "30m", "--bandwidth", "4mbit")
    with cloud.cli.daemon(cloud.directory / "drain", *words):
        (status,) = wait_until(lambda: cloud.cli("migration", "list"), "a migration")
        wait_until(lambda: cloud.migration(status["id"])["committed_vms"] == ["web"], "web to move")
        assert not list(cloud.hosts["b"].state_dir.glob("b.vms/*/base"))
        cloud.cli("migration", "set", status["id"], "--bandwidth", "10gbit")
        assert cloud.outcome(status["id"])["state"] == "committed"
    assert {vm["host"] for vm in cloud.vms().values()} == {"b"}
