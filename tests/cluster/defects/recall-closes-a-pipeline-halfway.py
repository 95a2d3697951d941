"""Promise 57: while the hosts hear each other, the end of a loan breaks no request: each is
answered, or sent home.

Steps: a VM is on loan. A client sends 200 SETs to the VM's own address, 5 ms apart, and then reads
the replies. Meanwhile the migration is paused. The control does not pause.
Expected: 200 replies, as in 0.1.0.
Instead: the connection is closed at the first request after the recall, and the rest get no reply.
"""

import socket
import threading
from time import sleep

from lab import CONTROL, Lab, judge, packed
from lab_clients import TWO, dial, lend, make_vms


def case():
    with Lab(TWO) as lab:
        home = make_vms(lab, "v")
        id, _ = lend(lab, home)
        pause = threading.Timer(0.1, lambda: CONTROL or lab.cli("migration", "pause", id))
        sent, replies, error = 0, 0, None
        with dial(home) as s:
            s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            pause.start()
            try:
                while sent < 200:
                    s.sendall(packed("SET", 1, sent))
                    sent += 1
                    sleep(0.005)
            except OSError as e:
                error = e
            lines = s.makefile("rb")
            try:
                while replies < sent and lines.readline():
                    replies += 1
            except OSError as e:
                error = e
        pause.join()
        return (
            replies == 200,
            f"{sent} of 200 requests were sent and {replies} answered; error: {error!r}",
        )


judge(case)
