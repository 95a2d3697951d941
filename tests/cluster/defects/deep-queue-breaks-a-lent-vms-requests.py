"""Promise 57: while the hosts hear each other, the end of a loan breaks no request.

Four VMs are on loan over a link of 100 Mbit/s with a deep queue. Other traffic puts over 2 s of
packets in that queue. None is dropped.
Expected: each request is answered, or sent home.
Instead: the destination closes the clients' connections with no answer.
With --control there is no other traffic.
"""

import itertools
import json
import socket
import subprocess
import sys
import threading
from time import sleep

from lab import CONTROL, Lab, judge, sh, wait
from lab_agents import IDLE, TWO, make_vms


class Writer(threading.Thread):
    """Writes every 10 ms and follows MOVED. After a broken connection it asks the VM's first
    address again."""

    def __init__(self, home):
        super().__init__(daemon=True)
        self.home = self.address = home
        self.connection = None
        self.broken = self.acknowledged = 0
        self.longest_trail = 0  # The most MOVED answers to one request.
        self.stopping = threading.Event()
        self.start()

    def run(self):
        while not self.stopping.wait(0.01):
            try:
                self.write()
            except OSError:
                self.broken += 1
                self.go_to(self.home)

    def write(self):
        for trail in itertools.count(1):
            if not self.connection:
                ip, port = self.address.split(":")
                self.connection = socket.create_connection((ip, int(port)), timeout=20)
            self.connection.sendall(b"*3\r\n$3\r\nSET\r\n$1\r\n1\r\n$1\r\nx\r\n")
            reply = self.connection.recv(100).decode()
            if not reply:
                raise ConnectionResetError
            if not reply.startswith("-MOVED"):
                self.acknowledged += 1
                return
            self.longest_trail = max(self.longest_trail, trail)
            self.go_to(reply.split()[2])
            if self.stopping.is_set():
                return

    def go_to(self, address):
        if self.connection:
            self.connection.close()
        self.connection, self.address = None, address


def case():
    with Lab(TWO) as lab:
        sh(
            f"tc -n {lab.ns['a']} qdisc replace dev to-b root tbf rate 100mbit burst 128kb limit"
            " 64mb"
        )
        writers = [
            Writer(vm["address"])
            for vm in make_vms(lab, "g0", "g1", "g2", "g3", size="32MiB", flags=IDLE).values()
        ]
        move = lab.begin(
            "drain",
            "a",
            "--to",
            "b",
            "--mode",
            "postcopy",
            "--bandwidth",
            "30mbit",
            "--compress",
            "off",
        )
        assert wait(lambda: all(writer.address != writer.home for writer in writers), 20, 0.01)
        sleep(1)
        burst = (  # 32 is SO_SNDBUFFORCE.
            "import socket; s = socket.socket(2, 2); s.setsockopt(1, 32, 1 << 27);"
            f" [s.sendto(bytes(1400), ('{lab.ip['b']}', 9)) for _ in range(22000)]"
        )
        if not CONTROL:
            subprocess.run(
                ["ip", "netns", "exec", lab.ns["a"], sys.executable, "-c", burst], check=True
            )
        sleep(5)
        lab.cli("migration", "set", move, "--bandwidth", "80mbit")
        end = lab.final(move)
        assert json.loads(sh(f"tc -n {lab.ns['a']} -s -j qdisc show dev to-b"))[0]["drops"] == 0
        broken = sum(writer.broken for writer in writers)
        return (
            not broken,
            (
                f"{broken} requests of {len(writers)} clients broke, no packet was dropped, and the"
                f" drain is {end['state']}"
            ),
        )


judge(case)
