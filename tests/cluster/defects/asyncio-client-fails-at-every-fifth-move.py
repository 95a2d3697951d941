"""Promise 60: redis-py's cluster client follows a move unaided.

Steps: one task writes and reads through an asyncio RedisCluster without rest, while its VM moves
twelve times, a second apart and with no fault. In the control the VM moves three times.
Expected: no command fails.
Instead: one fails with "TTL exhausted" at about every fifth move.
"""

import asyncio

import redis.asyncio
from lab import CONTROL, Lab, judge
from lab_clients import TWO, make_vms, split

MOVES = 3 if CONTROL else 12


async def run(lab, address):
    client = redis.asyncio.RedisCluster(*split(address))
    failures = []
    for move in range(MOVES):
        to = "ba"[move % 2]
        moving = asyncio.create_task(asyncio.to_thread(lab.cli, "migrate", "v", "--to", to))
        commands_left = 100
        while commands_left := commands_left - moving.done():
            try:
                await client.set(5, commands_left)
                await client.get(5)
            except redis.exceptions.ClusterError as error:
                failures.append(f"move {move + 1}: {error}")
            await asyncio.sleep(0.01)
        await moving
    await client.close()
    return not failures, failures or "no command failed"


def case():
    with Lab(TWO) as lab:
        return asyncio.run(run(lab, make_vms(lab, "v", size="2MiB")))


judge(case)
