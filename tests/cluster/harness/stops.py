"""How long the hosts stand still, measured from outside. A busy machine can stop any of them."""

import threading
import time

from .http import fetch

LEASE_S = 0.4  # The shortest.


class Stops(threading.Thread):
    """Asks each agent in turn for its health, which it gives only with the host's lock.

    It takes their --http addresses, and runs for the length of a `with` block. A lease needs both
    agents, so a stop lasts from one round of answers to the next.
    """

    def __init__(self, addresses):
        super().__init__(daemon=True)
        self.longer_than_a_lease = []  # (since, until), on time.monotonic().
        self._addresses = list(addresses)
        self._stopping = threading.Event()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self._stopping.set()
        self.join()

    def run(self):
        since = time.monotonic()
        while not self._stopping.wait(0.01):
            for address in self._addresses:
                fetch(address, "/healthz")
            until = time.monotonic()
            if until - since > LEASE_S:
                self.longer_than_a_lease.append((since, until))
            since = until

    def explain(self, broken_at):
        """Whether a stop longer than a lease came before a request broke, as P4 then demands.

        Only a stop that was measured here counts. The loans end within a second of its end.
        """
        return any(since < broken_at < until + 1 for since, until in self.longer_than_a_lease)
