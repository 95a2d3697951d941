"""Clients of guests' ports, by redis-py."""

import itertools
import threading
import time

import redis

from .daemon import PATIENCE_S, wait_until
from .memory import CLIENT_PAGES, PAGE

BROKEN = (redis.ConnectionError, redis.TimeoutError)
_SLOT_BYTES = 8


class GuestClient:
    """Follows MOVED. If a connection breaks, the next request goes to the address before."""

    def __init__(self, address, timeout_s=PATIENCE_S):
        self.trail = [address]
        self._timeout_s = timeout_s
        self._connect()

    def __call__(self, *command):
        while True:
            try:
                return self._redis.execute_command(*command)
            except redis.ResponseError as error:
                if not str(error).startswith("MOVED 0 "):
                    raise
                self.trail.append(str(error).split()[2])
                self._connect()
            except BROKEN:
                self.trail = self.trail[:-1] or self.trail
                self._connect()
                raise

    def _connect(self):
        ip, port = self.trail[-1].split(":")
        self._redis = redis.Redis(ip, int(port), socket_timeout=self._timeout_s)


class Writer(threading.Thread):
    """Writes numbers to a guest, each in a place of its own so that no write hides another."""

    def __init__(self, address, timeout_s):
        super().__init__(daemon=True)
        self.client = GuestClient(address, timeout_s)
        self.acknowledged = {}  # (page, offset): bytes
        self.broken_requests = 0
        self.last_acknowledged_sent_at = 0.0  # On time.monotonic().
        self.longest_silence_s = 0.0  # Between two acknowledgements.
        self._acknowledged_at = time.monotonic()
        self.stopping = threading.Event()
        self.failure = None

    def run(self):
        try:
            for number in itertools.count():
                self._write(number)
                if self.stopping.wait(0.01):
                    return
        except redis.RedisError as error:
            self.failure = error

    def _write(self, number):
        place = number % CLIENT_PAGES, number // CLIENT_PAGES * _SLOT_BYTES % PAGE
        value = f"{number:0{_SLOT_BYTES}}".encode()
        self.acknowledged.pop(place, None)
        sent_at = time.monotonic()
        try:
            self.client("SETRANGE", *place, value)
        except BROKEN:
            self.broken_requests += 1
            return
        self.acknowledged[place] = value
        self.last_acknowledged_sent_at = sent_at
        before, self._acknowledged_at = self._acknowledged_at, time.monotonic()
        self.longest_silence_s = max(self.longest_silence_s, self._acknowledged_at - before)

    def lost_writes(self, address):
        reader = GuestClient(address)
        pages = [reader("GET", page) for page in range(CLIENT_PAGES)]
        return [
            value
            for (page, offset), value in self.acknowledged.items()
            if pages[page][offset : offset + _SLOT_BYTES] != value
        ]


class Writers(dict):
    """A Writer for each VM, by name, for the length of a `with` block."""

    def __init__(self, cluster, names, timeout_s=PATIENCE_S):
        vms = cluster.vms()
        super().__init__({name: Writer(vms[name]["address"], timeout_s) for name in names})
        self._cluster = cluster

    def __enter__(self):
        for writer in self.values():
            writer.start()
        self.wait_for_answers()
        return self

    def __exit__(self, failure, *_):
        for writer in self.values():
            writer.stopping.set()
        for writer in self.values() if failure is None else ():
            writer.join()
            assert writer.failure is None

    def wait_for_answers(self, within_s=PATIENCE_S):
        """Waits until every guest has acknowledged a write that was sent after this call."""
        since = time.monotonic()
        wait_until(
            lambda: all(writer.last_acknowledged_sent_at > since for writer in self.values()),
            "every guest to answer",
            within_s,
        )

    def assert_nothing_lost(self):
        """After the block: each guest, wherever it is now, has every write that it acknowledged."""
        vms = self._cluster.vms()
        lost = {name: writer.lost_writes(vms[name]["address"]) for name, writer in self.items()}
        assert not any(lost.values()), lost
