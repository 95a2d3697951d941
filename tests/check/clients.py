"""The VMs' clients, which write every request and its outcome to a log. Usage: clients.py LOG SEED.

Each VM has *followers*, which read and write in pipelines and follow MOVED as redis-cli -c does,
and a *reader* on every address that it has had in the last 70 s. Standard input takes these lines:

    add VM ADDRESS BUSY PERIOD    start its clients, and print a line once each page is written
    home VM ADDRESS               it lives here
    seen VM ADDRESS               a listing gave this address
    drop VM                       stop its clients

A line of the log is "VM CLIENT GET|SET PAGE VALUE START END OUTCOME ADDRESS MOVED_TO", or else
"late START END" for a time in which this process was due to run and did not. The outcome is ok,
moved, error, refused (no connection) or unknown. A value is "VM.PAGE.CLIENT.NUMBER", or "garbage".
"""

import asyncio
import itertools
import random
import sys
from time import monotonic as now

PAGES = range(16)
PAGE_WEIGHTS = [1 / (page + 1) ** 1.5 for page in PAGES]
LABEL_BYTES = 32
TROUBLE = (OSError, EOFError, asyncio.TimeoutError)


def encode(value):
    return value.encode().ljust(LABEL_BYTES) * (4096 // LABEL_BYTES)


def decode(page):
    value = page[:LABEL_BYTES].decode("latin-1").strip()
    return (
        value if value.count(".") == 3 and " " not in value and encode(value) == page else "garbage"
    )


def request_bytes(page, value):
    words = [b"SET", b"%d" % page, encode(value)] if value else [b"GET", b"%d" % page]
    if value and value.endswith("7"):
        words = [b"SETRANGE", words[1], b"0", words[2]]
    return b"*%d\r\n" % len(words) + b"".join(
        b"$%d\r\n%s\r\n" % (len(word), word) for word in words
    )


class Connection:
    def __init__(self, vm, client, address):
        self.vm, self.client, self.address = vm, client, address
        self.reader = self.writer = None

    def close(self):
        if self.writer:
            self.writer.transport.abort()
        self.writer = None

    async def ask(self, requests, timeout):
        """Sends (page, value or None) requests at once.

        Returns the last one's outcome and target.
        """
        start, answered = now(), 0
        try:
            if not self.writer:
                async with asyncio.timeout(0.5):
                    self.reader, self.writer = await asyncio.open_connection(
                        *self.address.split(":")
                    )
        except TROUBLE as error:
            outcome = "refused" if isinstance(error, ConnectionRefusedError) else "unknown"
            self.record((0, None), start, outcome)
            return outcome, None
        try:
            start = now()
            self.writer.write(b"".join(request_bytes(*request) for request in requests))
            async with asyncio.timeout(timeout):
                for request in requests:
                    outcome, read, target = await self.reply()
                    self.record(request, start, outcome, read, target)
                    answered += 1
            return outcome, target
        except TROUBLE:
            self.close()
            return "unknown", None
        finally:
            for request in requests[answered:]:
                self.record(request, start, "unknown")

    async def reply(self):
        line = (await self.reader.readuntil(b"\r\n"))[:-2]
        if line.startswith(b"$"):
            return "ok", decode((await self.reader.readexactly(int(line[1:]) + 2))[:-2]), None
        if line.startswith(b"-MOVED "):
            return "moved", None, line.split()[2].decode()
        return "ok" if line in (b"+OK", b":4096") else "error", None, None

    def record(self, request, start, outcome, read=None, target=None):
        page, value = request
        LOG.write(
            f"{self.vm} {self.client} {'SET' if value else 'GET'} {page} {value or read or '-'} "
            f"{start:.6f} {now():.6f} {outcome} {self.address} {target or '-'}\n"
        )


class Vm:
    def __init__(self, name, address, busy, period):
        self.name, self.busy, self.period = name, busy == "True", float(period)
        self.home = self.newest = address
        self.wanted_at = {}  # For each address that has a reader: when it last mattered.
        self.last_written = 0
        self.tasks = [asyncio.create_task(self.start())]

    async def start(self):
        connection = Connection(self.name, "f", self.home)
        await connection.ask([(page, f"{self.name}.{page}.f.0") for page in PAGES], 20)
        connection.close()
        self.learn(self.home)
        for number in range(3 if self.busy else 1):
            self.tasks.append(asyncio.create_task(self.follow(f"f{number}")))
        print(self.name, flush=True)

    def learn(self, address):
        if address not in self.wanted_at:
            self.tasks.append(asyncio.create_task(self.read_at(address)))
        self.wanted_at[address] = now()
        if address != self.home:
            self.newest = address

    async def read_at(self, address):
        connection = Connection(self.name, "r", address)
        try:
            for turn in itertools.count():
                if address != self.home and now() > self.wanted_at[address] + 70:
                    return self.wanted_at.pop(address)
                page = turn // 2 % 16 if turn % 2 else self.last_written
                outcome, target = await connection.ask([(page, None)], 20)
                if outcome == "ok":
                    self.wanted_at[address] = now()
                elif target and address == self.home:
                    self.learn(target)
                await asyncio.sleep(self.period if address in (self.home, self.newest) else 0.5)
        finally:
            connection.close()

    async def follow(self, client):
        rng = random.Random(f"{SEED} {self.name} {client}")
        numbers, failures, hops = itertools.count(1), 0, 0
        connection = Connection(self.name, client, self.home)
        try:
            while True:
                requests = []
                for page in rng.choices(
                    PAGES, PAGE_WEIGHTS, k=rng.randint(1, 6) if self.busy and not hops else 1
                ):
                    requests += [
                        (page, None),
                        (page, f"{self.name}.{page}.{client}.{next(numbers)}"),
                    ]
                outcome, target = await connection.ask(requests, rng.choice((0.7, 3)))
                hops = hops + 1 if outcome == "moved" else 0
                if outcome == "ok":
                    self.last_written = page
                    await asyncio.sleep(rng.uniform(0, self.period * (1 if self.busy else 4)))
                    continue
                connection.close()
                if target:
                    self.learn(target)
                    await asyncio.sleep(0 if hops < 20 else 0.05)
                else:
                    failures += 1
                    await asyncio.sleep(0.03)
                connection = Connection(
                    self.name, client, target or (self.newest, self.home)[failures % 2]
                )
        finally:
            connection.close()

    def drop(self):
        for task in self.tasks:
            task.cancel()


async def time_the_machine():
    while True:
        due = now() + 0.01
        await asyncio.sleep(0.01)
        if now() > due + 0.02:
            LOG.write(f"late {due:.6f} {now():.6f}\n")


async def main():
    vms, orders = {}, asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(orders), sys.stdin
    )
    timer = asyncio.create_task(time_the_machine())
    async for line in orders:
        order, name, *rest = line.decode().split()
        if order == "add":
            vms[name] = Vm(name, *rest)
        elif order == "drop":
            vms.pop(name).drop()
        elif name in vms and vms[name].wanted_at:
            if order == "home":
                vms[name].home = vms[name].newest = rest[0]
            vms[name].learn(rest[0])
    timer.cancel()


if __name__ == "__main__":
    SEED = sys.argv[2]
    with open(sys.argv[1], "w") as LOG:
        asyncio.run(main())
