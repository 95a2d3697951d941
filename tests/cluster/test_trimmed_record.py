"""A defect of journal/open.md: a copy that a forger has left out of its migration's record."""

import pytest
from harness import wait_until
from test_forged_endings import drain_until, hosts, uid_of
from test_misled_hosts import put_record

__all__ = ["hosts"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing settles such a copy")
def test_a_copy_that_is_left_out_of_its_record_does_not_stay_in_doubt(cluster, hosts):
    a, b = hosts
    cluster.cli("vm", "create", "other", "--host", "a", "--template", "web")
    uid = uid_of(cluster, "other")
    id = drain_until(cluster, "confirmed")
    a.kill()
    b.kill_agent()
    put_record(cluster, id, "a", "b", uid, "other")
    b.start()
    wait_until(lambda: "web-0" in b.show()["vms_set_aside"], "the copy to be put in quarantine", 12)
