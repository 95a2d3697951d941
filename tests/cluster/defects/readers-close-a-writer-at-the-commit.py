"""Promises 57 and 8: while the hosts hear each other, the end of a loan breaks no request.

Steps: 12 VMs have 64 clients each, which read a page, wait for the reply and rest for 50 ms. Each
has one more, which writes a few bytes in the same way. Their host is drained by pre-copy over a
link of 1 Gbit/s whose way back has 5 Mbit/s. Nothing fails. The control has only the writers.
Expected: every request is answered, with its reply or with MOVED.
Instead: the readers are sent on, but their replies still cross the link ahead of the writers'. So
the writers wait for 3 s, and their connections are closed with no reply.
"""

import asyncio

from lab import CONTROL, Lab, brief, judge, now, packed
from lab_clients import make_vms, split

VMS, READERS = 12, 0 if CONTROL else 64


async def ask_until_moved(address, words, drain):
    """Returns the longest wait, and whether a request was left without a reply."""
    replies, requests = await asyncio.open_connection(*split(address))
    longest, line = 0, b""
    while drain.poll() in (None, 0) and not line.startswith(b"-MOVED"):
        asked = now()
        requests.write(packed(*words))
        try:
            if (line := await replies.readuntil(b"\r\n")).startswith(b"$"):
                await replies.readexactly(4096 + 2)
        except (asyncio.IncompleteReadError, OSError):
            return now() - asked, True
        longest = max(longest, now() - asked)
        await asyncio.sleep(0.05)
    return longest, False


async def ask_all(addresses, drain):
    work = [("SET", 1, "x")] + [("GET", 0)] * READERS
    clients = (ask_until_moved(each, words, drain) for words in work for each in addresses)
    return await asyncio.wait_for(asyncio.gather(*clients), 120)


def case():
    with Lab({"a": "512MiB", "b": "512MiB"}) as lab:
        make_vms(lab, *(f"v{i}" for i in range(VMS)), size="4MiB")
        addresses = [vm["address"] for vm in lab.vms().values()]
        lab.rate("b", "a", 5)
        drain = lab.bg("drain", "a", "--to", "b", "--mode", "precopy")
        waits, closed = zip(*asyncio.run(ask_all(addresses, drain)))
        return not any(closed), (
            f"{sum(closed[:VMS])} of {VMS} writers and {sum(closed[VMS:])} readers were closed, the"
            f" longest wait was {max(waits):.2f} s, and the drain gave {brief(lab.result(drain))}"
        )


judge(case)
