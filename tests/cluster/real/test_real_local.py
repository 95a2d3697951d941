"""A real guest that is drained while no member answers."""

import pytest
from harness import wait_until
from test_local_drains import await_records, drain, introduce, start_alone

from .cloud import Debian, folders
from .ledger import Ledger


@pytest.mark.timeout(600)  # Without `./dev`, it also makes the template.
def test_a_disk_and_its_base_move_between_agents_that_have_never_reached_a_member(cloud):
    a, b = introduce(cloud, [cloud.hosts["a"], cloud.add_host("b")])
    with Ledger(Debian(cloud, "db")) as ledger:
        cloud.etcd.kill()
        a.kill_agent()
        b.kill_agent()
        start_alone(a, b)
        assert drain(a, b)["source_empty"]
        ledger.wait_for_answers(5)
    a.kill()
    start_alone(a)
    wait_until(lambda: folders(cloud, "a") == [], "the disk on a to go")
    a.kill()

    cloud.etcd.start()
    await_records(cloud, ["db"], b)
    b.kill()
    (folder,) = folders(cloud, "b")
    ledger.assert_kept_in(folder)
