"""Promise 60, and CHANGELOG.md: "redis-py's named and asyncio cluster clients follow a move".

Steps: an asyncio RedisCluster, whose caller repeats a failed command twice, writes page 1 before
and just after one plain drain. It is then idle until the old address has closed, and writes page 1
again. The control writes twice after the drain.
Expected: it has followed the move, as in 0.1.0, where the first try failed and the second fetched
the layout.
Instead: the write after the drain succeeds, but leaves the client with no layout and only the old
address to ask. It fails for good.
"""

import asyncio

import redis.asyncio
from lab import CONTROL, Lab, judge, wait
from lab_clients import TWO, dial, make_vms, split


def closed(address):
    try:
        dial(address).close()
    except ConnectionRefusedError:
        return True


async def run(lab, home):
    client = redis.asyncio.RedisCluster(*split(home))

    async def write():
        errors = []
        for _ in range(3):
            try:
                await client.set(1, "x")
                break
            except Exception as error:
                errors.append(repr(error))
        return errors

    assert not await write()
    lab.cli("drain", "a", "--to", "b")
    for _ in range(1 + CONTROL):
        assert len(await write()) < 3
    assert wait(lambda: closed(home), 120, 1), "the old address stays open"
    errors = await write()
    await client.close()
    return (
        len(errors) < 3,
        f"{len(errors)} of 3 tries failed once the old address had closed {errors[-1:]}",
    )


def case():
    with Lab(TWO) as lab:
        return asyncio.run(run(lab, make_vms(lab, "v", size="16MiB")))


judge(case)
