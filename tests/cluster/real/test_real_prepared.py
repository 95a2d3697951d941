"""Real guests leave a host by way of a prepared copy."""

import pytest
from harness import PAGE

from .cloud import Debian, add_stocked_host
from .ledger import Ledger
from .rig import FAMILY, HEIRLOOM, Scribes
from .test_real_disk_moves import assert_starts_whole


def sent_bytes(status):
    return (status["shared_frames_sent"] + status["private_pages_sent"]) * PAGE


def test_a_family_keeps_its_connections_and_its_sharing(qemu):
    id = qemu.cli("drain", "a", "--prepare", "--to", "b")["id"]
    qemu.raise_family()

    def has_family(status):
        return len(status["vms"]) == len(FAMILY) and status["prepared_bytes"] > 2 * HEIRLOOM

    with Scribes(qemu, FAMILY) as scribes:
        qemu.wait_for_migration(id, has_family)
        status = qemu.cli("drain", "a")
        qemu.hosts["a"].kill()
        scribes.wait_for_answers()
    assert status["source_empty"] and status["prepared_bytes"] > HEIRLOOM
    assert qemu.inherited_bytes() > HEIRLOOM


@pytest.mark.timeout(600)  # Without `./dev`, it also makes the template.
def test_a_disk_is_copied_ahead_and_outlives_its_new_host(cloud):
    add_stocked_host(cloud, "b")
    with Ledger(Debian(cloud, "db")) as ledger:
        id = cloud.cli("drain", "a", "--prepare")["id"]
        ledger.wait_for_answers(5)
        cloud.cli("vm", "pause", "db")
        paused_at = cloud.migration(id)["seconds"]
        cloud.wait_for_migration(
            id, lambda copy: copy["seconds"] > paused_at + 2 and copy["remaining_bytes"] == 0
        )
        status = cloud.cli("drain", "a")
        assert sent_bytes(status) < status["disk_bytes"] / 2
        cloud.cli("vm", "resume", "db")
        ledger.wait_for_answers(5)
    cloud.hosts["b"].kill()
    cloud.hosts["b"].start()
    assert_starts_whole(cloud, ledger, "b")
