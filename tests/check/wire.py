"""Long links, for a kernel without netem: carries packets between pairs of TUN devices, late.

Usage: wire.py a-b a-c ... makes the devices a-b and b-a, and so on. A line "a b 0.2 0.01" on
standard input delays what a sends to b by 0.2 s, and loses 1% of it. It ends with its input.
"""

import collections
import contextlib
import fcntl
import os
import random
import select
import struct
import sys
import time

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def open_device(name):
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITHOUT_HEADER))
    return device


def main(pairs):
    ways = [way for pair in pairs for way in (tuple(pair.split("-")), tuple(pair.split("-"))[::-1])]
    devices = {way: open_device("-".join(way)) for way in ways}
    delays, losses = dict.fromkeys(ways, 0.0), dict.fromkeys(ways, 0.0)
    queues = {way: collections.deque() for way in ways}
    print("ready", flush=True)
    while True:
        due = [queue[0][0] for queue in queues.values() if queue]
        timeout = max(0, min(due) - time.monotonic()) if due else None
        readable = select.select([0, *devices.values()], [], [], timeout)[0]
        if 0 in readable:
            if not (lines := os.read(0, 4096).decode().splitlines()):
                return
            for sender, receiver, seconds, share in map(str.split, lines):
                delays[sender, receiver], losses[sender, receiver] = float(seconds), float(share)
        now = time.monotonic()
        for way, queue in queues.items():
            with contextlib.suppress(OSError):
                while devices[way] in readable:
                    packet = os.read(devices[way], 2048)
                    if random.random() >= losses[way]:
                        queue.append((now + delays[way], packet))
            while queue and queue[0][0] <= now:
                with contextlib.suppress(OSError):
                    os.write(devices[way[::-1]], queue.popleft()[1])


if __name__ == "__main__":
    main(sys.argv[1:])
