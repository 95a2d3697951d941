"""Promises 47 and 48: no last copy is deleted without --force, even in a race.

Steps: a and b hold t. `host delete a` sees b's copy, and stands still before its write. a's agent
is back for long enough to vouch for `template delete t --host b`. The deletion goes on.
Expected: it is refused.
Instead: it exits with 0, and the fleet has no copy.
Control: the template is not deleted.
"""

import signal
import socket
import threading
from time import sleep

from lab import BIN, CONTROL, judge, sh
from lab_members import IP, P, bg, fleet, ls, ok, say, stop


def slow_way(go, held, mark):
    """A TCP relay to one member, as a slow link of the operator's. It stands still once `mark`
    is set."""
    s = socket.create_server(("10.99.0.1", 3379))

    def pump(a, b):
        try:
            while d := a.recv(65536):
                if mark():
                    held.set()
                    go.wait()
                b.sendall(d)
        except OSError:
            pass

    def accept():
        while True:
            a = s.accept()[0]
            b = socket.create_connection(("10.99.0.1", 2379))
            for x in ((a, b), (b, a)):
                threading.Thread(target=pump, args=x, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def case():
    fleet("ab")
    ok("template create t --host a --size 1MiB")
    ok("template copy t --to b")
    sleep(2)

    def away():
        P["a"].send_signal(signal.SIGSTOP)
        sleep(9)

    away()
    sh(
        "nft add table ip w; nft 'add chain ip w o { type filter hook output priority 0; }'; nft"
        " add rule ip w o ip daddr %s tcp dport 7400 counter" % IP["b"]
    )
    go, held = threading.Event(), threading.Event()
    slow_way(
        go, held, lambda: "packets 0 " not in sh("nft list table ip w")
    )  # The command has asked b for its copy.
    d = bg("del", f"{BIN} host delete a --etcd https://10.99.0.1:3379")
    assert held.wait(60)
    d.send_signal(signal.SIGSTOP)
    go.set()
    P["a"].send_signal(signal.SIGCONT)
    sleep(3)
    if not CONTROL:
        say("template delete t --host b")
    stop("a")
    sleep(8)
    d.send_signal(signal.SIGCONT)
    d.wait(60)
    print("host delete a ->", d.returncode, sh("cat del.log"))
    say("template list")
    left = [t["host"] for t in ls("template list") if t.get("on_disk")]
    return (
        bool(d.returncode or left),
        f"`host delete a` exits {d.returncode}, and t is on {left}; no --force was given",
    )


judge(case)
