"""Promise 60, and CHANGELOG.md: "redis-py's named and asyncio cluster clients follow a move".

Steps: eight asyncio RedisCluster clients have read from a VM. It is moved by one plain drain. All
read page 1 at once. In the control each reads a page of its own.
Expected: every read succeeds.
Instead: some fail with "TTL exhausted".
"""

import asyncio

import redis.asyncio
from lab import CONTROL, Lab, judge
from lab_clients import TWO, make_vms, split


async def run(lab, home):
    clients = [redis.asyncio.RedisCluster(*split(home)) for _ in range(8)]
    for client in clients:
        await client.get(1)
    lab.cli("drain", "a", "--to", "b")
    replies = await asyncio.gather(
        *(client.get(i if CONTROL else 1) for i, client in enumerate(clients)),
        return_exceptions=True,
    )
    errors = [repr(reply) for reply in replies if isinstance(reply, Exception)]
    for client in clients:
        await client.close()
    return not errors, f"{len(errors)} of 8 reads after the move failed {errors[-1:]}"


def case():
    with Lab(TWO) as lab:
        return asyncio.run(run(lab, make_vms(lab, "v", size="16MiB")))


judge(case)
