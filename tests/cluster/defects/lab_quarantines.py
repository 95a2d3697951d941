"""For quarantines, revivals and writes that are repeated."""

import re
import signal
import socket
import threading

from lab import CONTROL, resp, sh, wait

QUIET = ("--writes-per-s", 0, "--reads-per-s", 5)


def hosts(names, cap="64MiB"):
    return dict.fromkeys(names, cap)


def said(done):
    return (done.stdout + done.stderr).decode().strip()[:220]


def quarantined(lab, host):
    return (lab.json("host", "show", host) or {}).get("vms_set_aside", [])


def fate(lab, name):
    return (lambda vm: f"{vm['state']} on {vm['host']}" if vm else "not listed")(
        lab.vms().get(name)
    )


def make_vms(lab, host, *names, size="1MiB"):
    lab.cli("template", "create", "t", "--host", host, "--size", size)
    for name in names:
        lab.cli("vm", "create", name, "--host", host, "--template", "t", *QUIET)


def vm_of(pid):
    try:
        words = open(f"/proc/{pid}/cmdline").read().split("\0")
    except OSError:
        return None
    return words[words.index("--vm") + 1] if "--vm" in words else None


def processes(lab, host):
    return {name: pid for pid in lab.pids(host) if (name := vm_of(pid))}


def address_on(lab, host, name):
    for line in sh(f"ip netns exec {lab.ns[host]} ss -Hltnp").splitlines():
        if name in map(vm_of, re.findall(r"pid=(\d+)", line)):
            return line.split()[3]


def ask(address, *words, timeout=0.5):
    try:
        return (
            resp(address, *words, timeout=timeout).rstrip(b"\0").decode(errors="replace")
            if address
            else None
        )
    except OSError:
        return None


def crash(lab, host):
    lab.signal(host, signal.SIGKILL)
    lab.agents[host].wait()


def stop_agent(lab, host):
    lab.agents[host].terminate()
    lab.agents[host].wait(30)


def start_agent(lab, host):
    lab.start(host)
    assert wait(
        lambda: (lab.json("host", "show", host) or {}).get("pid") == lab.agents[host].pid, 30
    ), f"{host} did not start"


def move_until(lab, point, destination, *names):
    """Starts a migration, and returns its id once the destination's agent has stopped itself at
    this point."""
    lab.arm(destination, point)
    migration = lab.begin("migrate", *names, "--to", destination)
    assert wait(lambda: lab.stopped(destination), 30, 0.002), f"{destination} did not reach {point}"
    return migration


def give_up(lab, migration, source, *names):
    """Cancels a migration whose destination has gone silent between its list and its word."""
    assert wait(
        lambda: lab.run("migration", "cancel", migration)
        and quarantined(lab, source) == list(names),
        30,
    ), "nothing is in quarantine"


class LossyWay:
    """A way to etcd that reads nothing of what it carries. Once `has_acted()`, it holds the
    reply, runs `meanwhile`, and breaks that connection. It does so once."""

    def __init__(self, lab, has_acted, meanwhile):
        self.etcd, self.has_acted, self.meanwhile, self.struck = (
            (lab.ip["ctl"], 2379),
            has_acted,
            meanwhile,
            False,
        )
        self.listener = socket.create_server((lab.ip["ctl"], 0))
        self.url = lab.url.replace(":2379", f":{self.listener.getsockname()[1]}")
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(self.etcd)
            for ends in (near, far, False), (far, near, True):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, replies):
        try:
            while data := source.recv(1 << 16):
                if replies and not self.struck and self.has_acted():
                    self.meanwhile()
                    self.struck = True
                    if not CONTROL:
                        break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
