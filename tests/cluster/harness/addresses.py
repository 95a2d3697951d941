"""Addresses for the servers that tests start."""

import itertools
import os
import re
import subprocess

_ports = itertools.count(10_100)  # Below the kernel's, and above all that Chromium refuses.


def free_address():
    """An IP:PORT that nobody else can take: each test process has a loopback address of its own."""
    high, middle, low = os.getpid().to_bytes(3, "big")
    return f"127.{high + 128}.{middle}.{low}:{next(_ports)}"


def listening_addresses():
    """Where each process listens, by its id. No command names a copy's port before the commit."""
    sockets = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
    return {int(pid): each.split()[3] for each in sockets for pid in re.findall(r"pid=(\d+)", each)}
