"""The clients of a churn trial. Usage: churn_clients.py LOG SEED. clients.py describes the log.

A VM here is one *life* of a name, such as v3g2. Page 15 says which life an address belongs to.
Standard input takes:

    add LIFE ADDRESS PARENT START END   read what a clone began with, write every page, and start
    port NAME ADDRESS                   a process of that name listens here, listed or not
    closed NAME ADDRESS                 it has ceased to

Client `h` sends requests in two halves, and now and then never the second: the outcome is "half".
Client `q` alone writes page 14. It gives up early, closes, and writes again on a new connection.
Client `t` sends writes in transactions, and behind quoted inline commands: the outcome is "barred".
The clients of libraries.py take turns on page 13. Nobody knows which address answered them.
"""

import asyncio
import concurrent.futures
import contextlib
import itertools
import os
import random
import sys
from time import monotonic as now

import clients
import libraries
from clients import TROUBLE, Connection, request_bytes

SHARED = range(13)
WEIGHTS = clients.PAGE_WEIGHTS[:13]
THREADS = concurrent.futures.ThreadPoolExecutor(32)


class Unrecorded(Connection):
    def record(self, request, start, outcome, read=None, target=None):
        self.read = getattr(self, "read", {}) | {request[0]: read}


class Life:
    def __init__(self, name, address, parent, start, end):
        self.name, self.addresses, self.ready, self.served = name, set(), False, address
        self.tasks = [asyncio.create_task(self.start(address, parent, start, end))]

    async def start(self, address, parent, start, end):
        first = Unrecorded(self.name, "c", address)
        if parent != "-" and (await first.ask([(page, None) for page in range(16)], 30))[0] == "ok":
            for page, value in first.read.items():
                if value and first.read[15].startswith(f"{parent}."):
                    clients.LOG.write(f"{parent} clone GET {page} {value} {start} {end} ok - -\n")
        first.close()
        for turn in range(100):
            connection = Connection(self.name, "i", address)
            outcome, target = await connection.ask(
                [(page, f"{self.name}.{page}.i.{turn}") for page in range(16)], 30
            )
            connection.close()
            if outcome == "ok":
                break
            others = [
                each
                for each, name in PORTS.items()
                if self.name.startswith(f"{name}g") and each not in OWNERS
            ]
            address = target or random.choice(others or [address])
            await asyncio.sleep(0.3)
        else:
            return
        self.ready = True
        self.learn(address)
        self.tasks += [
            asyncio.create_task(self.follow(client)) for client in ("f0", "f1", "h", "q")
        ]
        self.tasks += [asyncio.create_task(each()) for each in (self.transact, self.use_libraries)]
        print(self.name, flush=True)

    def learn(self, address):
        if OWNERS.setdefault(address, self) is self and address not in self.addresses:
            self.addresses.add(address)
            self.tasks.append(asyncio.create_task(self.read_at(address)))

    async def read_at(self, address):
        connection, learnt = Connection(self.name, "r", address), now()
        for turn in itertools.count():
            if address not in PORTS and now() > learnt + 1:
                connection.close()
                OWNERS.pop(address, None)
                return self.addresses.discard(address)
            outcome, _ = await connection.ask([(turn // 2 % 16 if turn % 2 else 0, None)], 8)
            self.served = address if outcome == "ok" else self.served
            await asyncio.sleep(0.1 if outcome == "ok" else 0.6)

    async def in_halves(self, connection, request, rng):
        whole, start = request_bytes(*request), now()
        cut = rng.choice((1, 5, rng.randrange(1, len(whole)), len(whole) - 3))
        connection.writer.write(whole[:cut])
        await asyncio.sleep(rng.choice((0.01, 0.2, 1, 2.5)))
        outcome, target = "half", None
        try:
            if rng.random() < 0.75:
                start, outcome = now(), "unknown"
                connection.writer.write(whole[cut:])
                async with asyncio.timeout(3):
                    outcome, _, target = await connection.reply()
        except TROUBLE:
            pass
        finally:
            connection.record(request, start, outcome, None, target)
        return outcome, target

    async def transact(self):
        rng = random.Random(f"{SEED} {self.name} t")
        for number in itertools.count(step=2):
            await asyncio.sleep(rng.uniform(0.1, 0.6))
            if self.served not in self.addresses:
                continue
            connection = Connection(self.name, "t", rng.choice(sorted(self.addresses)))
            writes = [(0, f"{self.name}.0.t.{number + each}") for each in (0, 1)]
            opening, ending = rng.choice(
                ((b"MULTI", b"EXEC"), (b"MULTI", b"DISCARD"), (b'SET 0 "quoted"', b"PING"))
            )
            for write in writes:
                connection.record(write, now(), "barred")
            with contextlib.suppress(*TROUBLE):
                async with asyncio.timeout(3):
                    _, connection.writer = await asyncio.open_connection(
                        *connection.address.split(":")
                    )
                    connection.writer.write(opening + b"\r\n" + request_bytes(*writes[0]))
                    await asyncio.sleep(rng.choice((0, 0.2, 1.5)))
                    connection.writer.write(request_bytes(*writes[1]) + ending + b"\r\n")
                    await asyncio.sleep(0.01)
            connection.close()
            await connection.ask([(0, None)], 1)
            connection.close()

    async def use_libraries(self):
        rng, numbers = random.Random(f"{SEED} {self.name} l"), itertools.count(1)
        in_thread = asyncio.get_running_loop().run_in_executor
        while True:
            await asyncio.sleep(0.5)
            if self.served not in self.addresses:
                continue
            kind = rng.choice(("cli", "cluster", "pipeline", "pipeline"))
            log = Connection(self.name, kind, "-").record
            with contextlib.suppress(Exception):  # Any error is allowed, but no wrong answer.
                library = await in_thread(THREADS, libraries.KINDS[kind], self.served, 2)
                for _ in range(rng.randint(5, 40)):
                    count = rng.choice((2, 8, 40)) if kind == "pipeline" else 1
                    values = [f"{self.name}.13.l.{next(numbers)}" for _ in range(count)]
                    start, outcome = now(), "unknown"
                    try:
                        await in_thread(
                            THREADS, library.write, 13, list(map(clients.encode, values))
                        )
                        outcome = "ok"
                    finally:
                        for value in values:
                            log((13, value), start, outcome)
                    await asyncio.sleep(rng.uniform(0.1, 0.6))
                    start = now()
                    log(
                        (13, None),
                        start,
                        "ok",
                        clients.decode(await in_thread(THREADS, library.read, 13)),
                    )

    async def follow(self, client):
        rng, numbers = random.Random(f"{SEED} {self.name} {client}"), itertools.count(1)
        connection = Connection(self.name, client, self.served)
        while True:
            if connection.address not in self.addresses:
                connection.close()
                await asyncio.sleep(0.3)
                connection = Connection(
                    self.name, client, rng.choice(sorted(self.addresses) or ["-"])
                )
                continue
            requests = []
            for page in (
                [14] if client == "q" else rng.choices(SHARED, WEIGHTS, k=rng.choice((1, 1, 2, 8)))
            ):
                requests += [(page, None), (page, f"{self.name}.{page}.{client}.{next(numbers)}")]
            if client == "q" and rng.random() < 0.03:  # More than a socket takes unread.
                requests += [(14, f"{self.name}.14.q.{next(numbers)}") for _ in range(100)]
            if client == "h" and connection.writer:
                outcome, target = await self.in_halves(connection, requests[1], rng)
            else:
                outcome, target = await connection.ask(
                    requests, 0.25 if client == "q" else rng.choice((0.7, 3))
                )
            if outcome == "ok":
                await asyncio.sleep(rng.uniform(0, 0.25))
                if rng.random() < 0.9:
                    continue
            connection.close()
            if target:
                self.learn(target)
            await asyncio.sleep(0.005 if target else 0.05)
            anywhere = (
                rng.choice(sorted(self.addresses) or ["-"]) if rng.random() < 0.3 else self.served
            )
            connection = Connection(self.name, client, target or anywhere)


async def identify(name, address):
    while PORTS.get(address) == name and address not in OWNERS:
        probe = Unrecorded(name, "p", address)
        outcome, _ = await probe.ask([(15, None)], 8)
        probe.close()
        life = LIVES.get(probe.read[15].split(".")[0]) if outcome == "ok" else None
        if life and life.ready and life.name.startswith(f"{name}g"):
            return life.learn(address)
        await asyncio.sleep(0.5)


async def main():
    orders, tasks = asyncio.StreamReader(), [asyncio.create_task(clients.time_the_machine())]
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(orders), sys.stdin
    )
    async for line in orders:
        order, name, address, *rest = line.decode().split()
        if order == "add":
            LIVES[name] = Life(name, address, *rest)
        elif order == "port":
            PORTS[address] = name
            tasks.append(asyncio.create_task(identify(name, address)))
        else:
            PORTS.pop(address, None)


if __name__ == "__main__":
    SEED, LIVES, PORTS, OWNERS = sys.argv[2], {}, {}, {}
    with open(sys.argv[1], "w") as clients.LOG:
        asyncio.run(main())
    os._exit(0)  # A library may go on trying for minutes.
