"""Promise 58: once a VM has heard that a connection is closed, no later write to a page overtakes
one that was sent on it.

Steps: a VM's process is stopped. A client sends 30 x SET 1 old (4,000 bytes each) and closes. 20 ms
later it sends SET 1 new on another connection, and shuts its sending side, as `nc -N` does. The
process is continued a second later, when both closes have long been delivered. The control waits
300 ms, not 20.
Expected: the page is new.
Instead: SET new is acknowledged, and the page is old.
"""

import os
import signal
import socket
from time import sleep

from lab import CONTROL, Lab, judge, packed, resp, sh
from lab_clients import dial, make_vms


def case():
    with Lab({"a": "256MiB"}) as lab:
        home = make_vms(lab, "v", size="16MiB")
        pid, lost = lab.vms()["v"]["pid"], 0
        resp(home, "SET", 1, "first")
        for _ in range(5):
            os.kill(pid, signal.SIGSTOP)
            sleep(0.05)
            with dial(home) as s:
                s.sendall(packed("SET", 1, "old".ljust(4000)) * 30)
                port = s.getsockname()[1]
            sleep(0.3 if CONTROL else 0.02)
            with dial(home) as s:
                s.sendall(packed("SET", 1, "new"))
                s.shutdown(socket.SHUT_WR)
                sleep(1)
                closes = sh(
                    f"ip netns exec {lab.ns['a']} ss -Htn state close-wait dport = {port}"
                ).count("\n")
                os.kill(pid, signal.SIGCONT)
                assert s.recv(99) == b"+OK\r\n"
            sleep(0.2)
            lost += resp(home, "GETRANGE", 1, 0, 2) != b"new"
        return (
            not lost,
            (
                f"SET new was acknowledged and then lost in {lost} of 5 tries; the first close had"
                f" reached the host before the VM ran again: {closes == 1}"
            ),
        )


judge(case)
