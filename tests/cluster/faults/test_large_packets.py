"""A path that connects, but drops every large packet, ends a drain with a reason (P10)."""

import pytest
from harness import REFUSED, Writers, apply_herd

from .trial import FREE_S

RESUME_WITHIN_S = 5
LONGEST_STOP_S = 5


@pytest.mark.parametrize("mode", ["auto", "postcopy"])
def test_links_that_carry_nothing_do_not_put_the_end_off(rig, mode):
    names = apply_herd(rig, size="1MiB", count=2)
    with Writers(rig, names) as writers:
        id = rig.begin_slow_drain("--mode", mode, "--resume-within", f"{RESUME_WITHIN_S}s")
        rig.network.drop_packets_over(1400, "a", "b")
        status = rig.outcome(id)
    assert status["state"] == "aborted" and "MTU" in status["reason"]
    assert max(writer.longest_silence_s for writer in writers.values()) <= LONGEST_STOP_S
    writers.assert_nothing_lost()
    rig.hosts["b"].wait_for_frames(0, RESUME_WITHIN_S + FREE_S)

    rig.heal()
    rig.cli("host", "uncordon", "a")
    rig.assert_no_leaks()


def test_a_dry_run_finds_such_a_path_and_names_it(rig):
    apply_herd(rig, size="1MiB", count=2)
    rig.network.drop_packets_over(1400, "a", "b")
    status = rig.cli("drain", "a", "--to", "b", "--dry-run", expect=REFUSED)
    assert "large packet was lost" in status["reason"]
