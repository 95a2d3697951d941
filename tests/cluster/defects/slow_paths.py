"""usage: slow_paths.py PORT...

Each port is a way to etcd. What is sent while the file slow-PORT exists arrives as many seconds
late as that says. Nothing is lost or reordered.
"""

import asyncio
import sys
import time
from pathlib import Path

ETCD = "10.99.0.1"


async def carry(reader, writer, flag):
    queue = asyncio.Queue()

    async def deliver():
        while True:
            due, data = await queue.get()
            await asyncio.sleep(due - time.monotonic())
            if not data:
                return writer.close()
            writer.write(data)

    task = asyncio.create_task(deliver())
    while True:
        try:
            data = await reader.read(65536)
        except OSError:
            data = b""
        try:
            delay = float(Path(flag).read_text())
        except (OSError, ValueError):
            delay = 0
        queue.put_nowait((time.monotonic() + delay, data))
        if not data:
            return await task


async def serve(port):
    async def join(reader, writer):
        back, forth = await asyncio.open_connection(ETCD, 2379)
        await asyncio.gather(carry(reader, forth, f"slow-{port}"), carry(back, writer, ""))

    await (await asyncio.start_server(join, ETCD, port)).serve_forever()


async def main():
    await asyncio.gather(*(serve(int(port)) for port in sys.argv[1:]))


asyncio.run(main())
