"""Clients that ask every address that a guest has had, all the time, and record what they see.

They are more stubborn than real ones. They never give up on a request, so a host that wakes from a
freeze finds one waiting, and they go on asking an address that has sent them elsewhere.
"""

import contextlib
import dataclasses
import itertools
import math
import random
import threading
import time

import redis
from harness import PAGE, wait_until
from harness.daemon import PATIENCE_S

from .history import Operation, assert_linearizable, assert_one_place_at_a_time

PAGES = 8
_CLIENTS_AN_ADDRESS = 2
PAUSE_S = 0.02  # Between a client's visits to a page, on average.
_VALUE_BYTES = 32  # It is repeated to fill the page.


class Moved(Exception):
    pass


class Witness:
    def __init__(self, name, address, pause_s):
        self.name = name
        self.longest_pause_s = 2 * pause_s
        self.last_served = 0.0  # When the newest request that was answered was sent.
        self._operations = {}  # By number.
        self._numbers = itertools.count()
        self._clients = {}  # By address.
        self._learning = threading.Lock()
        self._stopping = threading.Event()
        with _connection_to(address) as connection:
            for page in range(PAGES):
                self._ask(connection, page, writes=True)
        self.learn(address)

    def learn(self, address):
        with self._learning:
            if any(client.is_alive() for client in self._clients.get(address, ())):
                return
            self._clients[address] = [
                threading.Thread(target=self._visit, args=(address,), daemon=True)
                for _ in range(_CLIENTS_AN_ADDRESS)
            ]
            for client in self._clients[address]:
                client.start()

    def read_everything(self, address):
        with _connection_to(address) as connection:
            for page in range(PAGES):
                self._ask(connection, page, writes=False)

    def stop(self):
        self._stopping.set()

    def history(self):
        """As of now. A read that has no answer says nothing, and is left out."""
        now = time.monotonic()
        return [
            each if each.answered <= now else dataclasses.replace(each, answered=math.inf)
            for each in self._operations.copy().values()
            if each.writes or each.answered <= now
        ]

    def _visit(self, address):
        """Until nothing listens there: after that the port may be given to another guest."""
        with contextlib.suppress(redis.ConnectionError, redis.TimeoutError):
            while not self._stopping.is_set():
                with _connection_to(address) as connection:
                    self._converse(connection)

    def _converse(self, connection):
        while not self._stopping.wait(random.uniform(0, self.longest_pause_s)):
            page = random.randrange(PAGES)
            try:
                # The read comes first, so that a write does not cover up the loss of another.
                self._ask(connection, page, writes=False)
                self._ask(connection, page, writes=True)
            except Moved as moved:
                self.learn(str(moved))
            except (redis.ConnectionError, redis.TimeoutError):
                return

    def _ask(self, connection, page, writes):
        number = next(self._numbers)
        value = f"{self.name}#{number}" if writes else ""
        address = f"{connection.host}:{connection.port}"
        operation = Operation(page, writes, value, time.monotonic(), address=address)
        self._operations[number] = operation
        connection.send_command(*(("SET", page, _page_of(value)) if writes else ("GET", page)))
        try:
            reply = connection.read_response()
        except redis.ResponseError as error:
            if not str(error).startswith("MOVED "):
                raise
            del self._operations[number]  # It is promised not to have been executed.
            raise Moved(str(error).split()[2]) from None
        if not writes:
            operation.value = _value_in(reply)
        operation.answered = time.monotonic()
        self.last_served = max(self.last_served, operation.sent)


class Witnesses(dict):
    """A Witness for each of some VMs, by name."""

    def add(self, vm, pause_s):
        self[vm["name"]] = Witness(vm["name"], vm["address"], pause_s)

    def learn(self, vms):
        """Tells the clients what `vm list` says, as an operator's load balancer would."""
        for vm in vms:
            if vm["name"] in self and vm["address"]:
                self[vm["name"]].learn(vm["address"])

    def served_since(self, instant, names):
        return all(self[name].last_served > instant for name in names)

    def wait_for_service(self, names, within_s=PATIENCE_S):
        now = time.monotonic()
        wait_until(lambda: self.served_since(now, names), f"{names} to answer", within_s)

    def assert_consistent(self, further_loans=lambda name: 0):
        """Ends the clients, and judges their record."""
        self.close()
        for witness in self.values():
            assert_linearizable(witness.history())
            assert_one_place_at_a_time(witness.history(), further_loans(witness.name))

    def requests(self):
        return sum(len(witness.history()) for witness in self.values())

    def close(self):
        for witness in self.values():
            witness.stop()


@contextlib.contextmanager
def _connection_to(address):
    ip, port = address.split(":")
    connection = redis.Connection(ip, port, socket_timeout=PATIENCE_S, socket_connect_timeout=5)
    connection.connect()
    try:
        yield connection
    finally:
        connection.disconnect()


def _page_of(value):
    return value.encode("latin-1").ljust(_VALUE_BYTES) * (PAGE // _VALUE_BYTES)


def _value_in(page):
    value = page[:_VALUE_BYTES].rstrip(b" ").decode("latin-1")
    return value if page == _page_of(value) else f"a torn page that starts with {value!r}"
