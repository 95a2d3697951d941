"""Promises 55 and 62: a client that keeps its connection open gets a reply or an error.

Steps: while a VM's process is stopped, one client writes a page and shuts down its sending side,
and a plain client then pipelines 20 writes of that page. The process goes on, but for half a
second its packets to the plain client are lost, and a third client writes the page meanwhile. In
the control no packet is lost.
Expected: the plain client gets 20 replies.
Instead: it gets the byte "+", and its connection is reset.
"""

import ctypes
import os
import signal
import socket

from lab import CONTROL, Lab, judge, packed, sleep
from lab_clients import dial, make_vms

WRITES = 20


def case():
    with Lab({"a": "64MiB", "far": "1MiB"}, start=False) as lab:
        del lab.mem["far"]  # It has only a client.
        lab.start_all()
        address = make_vms(lab, "v", size="4MiB")
        pid = lab.vms()["v"]["pid"]
        first, third = dial(address), dial(address)
        with open(f"/run/netns/{lab.ns['far']}") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
        plain = dial(address)
        sleep(0.1)

        os.kill(pid, signal.SIGSTOP)
        sleep(0.05)
        first.sendall(packed("SET", 0, "first"))
        first.shutdown(socket.SHUT_WR)
        sleep(0.05)
        plain.sendall(packed("SET", 0, "x" * 4000) * WRITES)
        sleep(0.1)
        if not CONTROL:
            lab.cut("a", "far", both=False)
        os.kill(pid, signal.SIGCONT)
        sleep(0.1)
        third.sendall(packed("SET", 0, "third"))
        third.recv(100)
        lab.heal("far")

        replies = b""
        try:
            while replies.count(b"\n") < WRITES and (more := plain.recv(4096)):
                replies += more
        except OSError as error:
            return False, f"{error} after {replies!r}"
        return replies.count(b"\n") == WRITES, f"the replies end in {replies[-40:]!r}"


judge(case)
