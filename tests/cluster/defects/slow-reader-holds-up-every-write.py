"""Promise 9: a VM that is not moving goes on serving.

Steps: four clients each send one pipeline of 20,000 GETs, and take the replies at 640 kB/s. They
write nothing. Another client writes page 9 for 8 s. The control reads page 9 instead.
Expected: its writes take a millisecond or so, as in 0.1.0.
Instead: they wait for the readers.
"""

import threading
from time import monotonic as now, sleep

import redis
from lab import CONTROL, Lab, judge, packed
from lab_clients import dial, make_vms, split

READERS = 4


def case():
    with Lab({"a": "256MiB"}) as lab:
        home = make_vms(lab, "v", size="16MiB")
        client, end, waits = redis.Redis(*split(home), socket_timeout=30), now() + 9, []

        def read():
            with dial(home, 30) as s:
                s.sendall(packed("GET", 100) * 20000)
                while now() < end:
                    s.recv(65536)
                    sleep(0.1)

        threads = [threading.Thread(target=read) for _ in range(READERS)]
        for thread in threads:
            thread.start()
            sleep(1 / READERS)
        while (began := now()) < end:
            if CONTROL:
                client.get(9)
            else:
                client.set(9, "x")
            waits.append(now() - began)
            sleep(0.01)
        for thread in threads:
            thread.join()
        waits.sort()
        return (
            sum(waits) < 3,
            (
                f"{len(waits)} requests in 8 s waited {sum(waits):.1f} s in all: median"
                f" {waits[len(waits) // 2] * 1e3:.1f} ms, longest {waits[-1] * 1e3:.0f} ms"
            ),
        )


judge(case)
