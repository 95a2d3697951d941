"""The harness must not take a process for dead too early, or tests fail for no reason."""

import sys
from pathlib import Path

from harness.daemon import Daemon, process_state, wait_until
from pacing import idle_and_all_ticks

OUTLIVES_ITS_FIRST_THREAD = """
import ctypes, threading, time
threading.Thread(target=time.sleep, args=(600,)).start()
ctypes.CDLL(None).pthread_exit(None)
"""


def test_a_process_is_not_dead_until_its_last_thread_is(tmp_path):
    with Daemon([sys.executable, "-c", OUTLIVES_ITS_FIRST_THREAD], tmp_path) as daemon:
        status = Path(f"/proc/{daemon.pid}/status")
        wait_until(lambda: "(zombie)" in status.read_text(), "the first thread to end")
        assert daemon.running() and process_state(daemon.pid) not in (None, "Z")
        daemon.kill()
        assert not daemon.running() and process_state(daemon.pid) == "Z"


def test_time_that_the_hypervisor_took_is_no_room_for_another_test():
    stat = """cpu  99 99 99 99 99 99 99 99 0 0
cpu0 1 0 1 10 2 0 0 36 0 0
cpu1 9 9 9 9 9 9 9 9 0 0
cpu10 20 0 5 5 0 0 0 20 7 0
intr 5 5
"""
    assert idle_and_all_ticks(stat, {0, 10}) == (17, 100)
