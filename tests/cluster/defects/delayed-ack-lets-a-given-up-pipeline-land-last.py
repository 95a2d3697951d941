"""Promises 3 and 58: a write on a closed connection never lands on a later, acknowledged one. No
fault and no migration.

Steps: a client sends one pipeline of 300 x SET 1 old (4,000 bytes each), and reads replies until
none has come for 15 ms. It gives up and closes. 5 ms later it sends SET 1 new on another
connection, which is acknowledged. 100 ms later it reads the page. This is tried for 20 s. The
control sets TCP_QUICKACK before the close, so that no delayed acknowledgement is left.
Expected: new.
Instead: old.
"""

import socket
from time import monotonic as now, sleep

from lab import CONTROL, Lab, judge, packed, resp
from lab_clients import dial, make_vms


def case():
    with Lab({"a": "256MiB"}) as lab:
        home = make_vms(lab, "v", size="16MiB")
        tries, given_up, lost, end = 0, [0, 0], [0, 0], now() + 20
        while now() < end:
            tries += 1
            with dial(home) as s:
                s.sendall(packed("SET", 1, "old".ljust(4000)) * 300)
                s.settimeout(0.015)
                got = 0
                try:
                    while got < 1500 and (more := s.recv(65536)):
                        got += len(more)
                    continue
                except TimeoutError:
                    if CONTROL:
                        s.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
            half = sum(given_up) % 2
            given_up[half] += 1
            sleep(0.005)
            with dial(home) as s:
                s.sendall(packed("SET", 1, "new"))
                if half:
                    s.shutdown(socket.SHUT_WR)
                assert s.recv(99) == b"+OK\r\n"
            sleep(0.1)
            lost[half] += resp(home, "GETRANGE", 1, 0, 2, timeout=10) != b"new"
        return (
            not sum(lost),
            (
                f"of {tries} pipelines {sum(given_up)} were given up; the next acknowledged write"
                f" was lost {lost[0]} of {given_up[0]} times on an open connection, and"
                f" {lost[1]} of {given_up[1]} on a half-closed one"
            ),
        )


judge(case)
