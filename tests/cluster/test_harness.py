"""The harness must not take a process for dead too early, or tests fail for no reason."""

import sys
from pathlib import Path

from harness.daemon import Daemon, process_state, wait_until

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
