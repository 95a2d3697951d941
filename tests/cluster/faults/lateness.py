"""How long the machine itself has held things up. A deadline on the real clock allows for that."""

import os
import tempfile
import threading
import time

_INTERVAL_S = 0.02
_USUAL_S = 0.01


class Lateness:
    """Times a sleep, as an agent's tick is, and a write to the disk, as etcd's are."""

    def __init__(self, directory):
        self._directory = directory
        self._delays = []  # From when to when.
        self._stopping = threading.Event()
        self._threads = [
            threading.Thread(target=probe, daemon=True) for probe in (self._sleep, self._write)
        ]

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
        return 2 * sum(max(0, min(to, end) - max(since, start)) for since, to in self._delays[:])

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
