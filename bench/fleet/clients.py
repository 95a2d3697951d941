"""A client for each guest, which afterwards looks for every write that was acknowledged."""

import asyncio
import random

from common import caravan, host_name, in_parallel

INTERVAL_S = 5
PATIENCE_S = 10
NAME_PAGE, DATA_PAGE = 0, 1
SLOTS = 1024
BROKEN = (OSError, asyncio.IncompleteReadError, asyncio.TimeoutError)


class Client:
    """Each write has a place of its own, so that no later one can hide its loss."""

    def __init__(self, vm):
        self.name = vm["name"]
        self.address = vm["address"]
        self.acknowledged = []
        self._streams = None

    async def write_until(self, path):
        await self._ask("SET", NAME_PAGE, self.name)
        for slot in range(SLOTS):
            await asyncio.sleep(random.uniform(0, 2 * INTERVAL_S))
            if path.exists():
                return
            try:
                if self._streams or await self._find():
                    await self._ask("SETRANGE", DATA_PAGE, 4 * slot, f"{slot:04}")
                    self.acknowledged.append(slot)
            except BROKEN:
                self._hang_up()

    async def count_lost_writes(self):
        self._hang_up()
        page = await self._ask("GET", DATA_PAGE)
        return sum(page[4 * slot : 4 * slot + 4] != b"%04d" % slot for slot in self.acknowledged)

    async def _find(self):
        """A dead guest's port may be another's by now, so the name is checked."""
        self.address = (await asyncio.to_thread(caravan, "vm", "show", self.name, check=False)).get(
            "address"
        )
        if not self.address:
            return False
        if (await self._ask("GET", NAME_PAGE)).rstrip(b"\0") == self.name.encode():
            return True
        raise ConnectionError("another guest answers there")

    async def _ask(self, *words):
        return await asyncio.wait_for(self._exchange(" ".join(map(str, words))), PATIENCE_S)

    async def _exchange(self, request):
        while True:
            self._streams = self._streams or await asyncio.open_connection(*self.address.split(":"))
            reader, writer = self._streams
            writer.write(request.encode() + b"\r\n")
            line = (await reader.readuntil(b"\r\n")).decode().strip()
            if line.startswith("$"):
                return (await reader.readexactly(int(line[1:]) + 2))[:-2]
            if not line.startswith("-MOVED"):
                assert not line.startswith("-"), line
                return line
            self._hang_up()
            self.address = line.split()[2]

    def _hang_up(self):
        if self._streams:
            self._streams[1].close()
        self._streams = None


def write(numbers, until):
    """Writes to these hosts' guests, wherever they go, until a file exists. Then reads back."""
    lists = in_parallel(lambda number: caravan("vm", "list", "--host", host_name(number)), numbers)
    return asyncio.run(_write([Client(vm) for vms in lists for vm in vms if vm["address"]], until))


async def _write(clients, until):
    await asyncio.gather(*(client.write_until(until) for client in clients))
    shown = in_parallel(lambda client: caravan("vm", "show", client.name), clients)
    vms = {vm["name"]: vm for vm in shown}
    dead = {host["name"] for host in caravan("host", "list") if host["state"] == "unreachable"}
    survivors = [client for client in clients if vms[client.name]["host"] not in dead]
    for client in survivors:
        client.address = vms[client.name]["address"]
    return {
        "vms": len(clients),
        "survivors": len(survivors),
        "acknowledged": sum(len(client.acknowledged) for client in survivors),
        "lost_writes": sum([await client.count_lost_writes() for client in survivors]),
    }
