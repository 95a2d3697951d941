"""An address that was once one guest's is not given to another."""

import pytest
import redis
from harness import GuestClient, apply_herd, free_address


class Owners(dict):
    """The guest that each address was first seen to belong to."""

    def note(self, cluster):
        for name, vm in cluster.vms().items():
            assert self.setdefault(vm["address"], name) == name, vm["address"]


def test_retries_never_give_a_guest_the_address_of_another(cluster):
    cluster.add_hosts("a", "b")
    names = apply_herd(cluster, count=200, size="256KiB", writes_per_s=0, reads_per_s=0)
    home = {vm["address"] for vm in cluster.vms().values()}
    owners = Owners()
    for _ in range(8):
        id = cluster.begin_slow_drain("--mode", "postcopy")
        cluster.wait_for_migration(id, lambda status: status["vms_lent"] == len(names))
        owners.note(cluster)
        cluster.cli("migration", "cancel", id)
        cluster.outcome(id)

    assert len(owners) == 8 * len(names)
    with pytest.raises(redis.ConnectionError):
        GuestClient(min(set(owners) - home))("PING")


def test_deleted_guests_keep_their_addresses_across_agents_and_restarts(cluster):
    ip = free_address().partition(":")[0]
    hosts = [cluster.add_host(name, address=f"{ip}:{7400 + n}") for n, name in enumerate("ab")]
    owners = Owners()
    for turn in range(8):
        host = hosts[turn % 2]
        tiny = {"count": 150, "size": "256KiB", "writes_per_s": 0, "reads_per_s": 0}
        side = ["source", "destination"][turn % 2]
        names = apply_herd(cluster, name=f"turn{turn}", host=side, **tiny)
        owners.note(cluster)
        cluster.cli("vm", "delete", *names)
        host.kill_agent()
        host.start()
