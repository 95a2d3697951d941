"""Promise 60: redis-py's RedisCluster follows a move unaided.

Steps: two RedisCluster clients connect to a VM and PING it. The VM is moved by one plain drain.
Each reads page 1, the second just after the first. Once the old address has closed, each reads page
2. The control has the second client read page 3 in place of page 1.
Expected: both have followed the move, as in 0.1.0.
Instead: the second was told only page 1's slot, and fails for good on every other page.
"""

import redis
from lab import CONTROL, Lab, judge, wait
from lab_clients import TWO, dial, make_vms, split


def closed(address):
    try:
        dial(address).close()
    except ConnectionRefusedError:
        return True


def case():
    with Lab(TWO) as lab:
        home = make_vms(lab, "v", size="16MiB")
        first, second = (redis.RedisCluster(*split(home), socket_timeout=20) for _ in "12")
        assert first.ping() and second.ping()
        lab.cli("drain", "a", "--to", "b")
        assert first.get(1) and second.get(3 if CONTROL else 1)
        assert wait(lambda: closed(home), 120, 1), "the old address stays open"
        assert first.get(2)
        errors = []
        for _ in range(3):
            try:
                second.get(2)
            except Exception as error:
                errors.append(repr(error))
        return (
            not errors,
            f"{len(errors)} of the second client's 3 reads of page 2 failed {errors[-1:]}",
        )


judge(case)
