"""How long the machine itself has held things up. A deadline on the real clock allows for that."""

import os
import tempfile
import threading
import time

_INTERVAL_S = 0.02
_USUAL_S = 0.01
_STANDSTILL_S = 0.1


class Lateness:
    """Times a sleep, as an agent's tick is, and a write in any `directory`, as etcd's are."""

    def __init__(self, directory=None):
        self._directory = directory
        self._delays = []  # From when to when.
        self._stopping = threading.Event()
        probes = (self._sleep, self._write) if directory else (self._sleep,)
        self._threads = [threading.Thread(target=probe, daemon=True) for probe in probes]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self._stopping.set()
        for thread in self._threads:
            thread.join()

    def allowance(self, start, end):
        """Twice what was seen between the two, since each host may have been held up in turn."""
        return 2 * self._overlap(start, end, least_s=0)

    def seen(self, start, end):
        """For how long this process stood still between the two. Mere slowness does not count."""
        return self._overlap(start, end, least_s=_STANDSTILL_S)

    def _overlap(self, start, end, least_s):
        delays = [(since, to) for since, to in self._delays[:] if to - since >= least_s]
        return sum(max(0, min(to, end) - max(since, start)) for since, to in delays)

    def _note(self, due):
        if (now := time.monotonic()) - due > _USUAL_S:
            self._delays.append((due, now))

    def _sleep(self):
        while not self._stopping.is_set():
            due = time.monotonic() + _INTERVAL_S
            time.sleep(_INTERVAL_S)
            self._note(due)

    def _write(self):
        with tempfile.TemporaryFile(dir=self._directory) as file:
            while not self._stopping.wait(5 * _INTERVAL_S):
                began = time.monotonic()
                os.pwrite(file.fileno(), b"x", 0)
                os.fdatasync(file.fileno())
                self._note(began)
