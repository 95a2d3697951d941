"""A private network: a namespace for each node, routed through one hub that can drop packets."""

import collections
import contextlib
import ctypes
import fcntl
import os
import re
import select
import struct
import subprocess
import threading
import time

from harness import output_of

HUB = "10.0.0.1"  # Where the operator and the guests' clients are.
_CLONE_NEWNET = 0x40000000
_HOOKS = ("input", "forward", "output")
_libc = ctypes.CDLL(None, use_errno=True)


def _check(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _open_current():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def _coming_back():
    home = _open_current()
    try:
        yield
    finally:
        _libc.setns(home, _CLONE_NEWNET)
        os.close(home)


class Namespace:
    """It has no name, so it goes by itself with its last process."""

    def __init__(self):
        with _coming_back():
            _check(_libc.unshare(_CLONE_NEWNET))
            self._fd = _open_current()
        self.path = f"/proc/{os.getpid()}/fd/{self._fd}"
        self.prefix = ("nsenter", f"--net={self.path}")
        self.run("ip link set lo up")
        # It is inherited from the machine, and any other value breaks addresses that have a peer.
        self.configure("conf/all/arp_ignore", 0)

    def configure(self, setting, value):
        with self.entered(), open(f"/proc/sys/net/ipv4/{setting}", "w") as file:
            file.write(str(value))

    @contextlib.contextmanager
    def entered(self):
        """Moves this thread here, and so the threads and processes that it starts."""
        with _coming_back():
            _check(_libc.setns(self._fd, _CLONE_NEWNET))
            yield

    def run(self, command, lines=()):
        script = "\n".join([*lines, ""])
        subprocess.run([*self.prefix, *command.split()], input=script, text=True, check=True)

    def close(self):
        os.close(self._fd)


class DelayLine:
    """A device that gives every packet back late. It goes when it is closed."""

    DEVICE = "late"

    def __init__(self, namespace, seconds):
        tunsetiff, tun_without_header = 0x400454CA, 0x1001
        with namespace.entered():
            self._fd = os.open("/dev/net/tun", os.O_RDWR)
            request = struct.pack("16sH22x", self.DEVICE.encode(), tun_without_header)
            fcntl.ioctl(self._fd, tunsetiff, request)
        self._closed = False
        self._thread = threading.Thread(target=self._carry, args=(seconds,), daemon=True)
        self._thread.start()

    def _carry(self, seconds):
        packets = collections.deque()
        while not self._closed:
            if select.select([self._fd], [], [], 0.002)[0]:
                packets.append((time.monotonic() + seconds, os.read(self._fd, 65536)))
            while packets and packets[0][0] <= time.monotonic():
                os.write(self._fd, packets.popleft()[1])

    def close(self):
        self._closed = True
        self._thread.join()
        os.close(self._fd)


class Network:
    def __init__(self, names):
        self.hub = Namespace()
        self.nodes = {name: Namespace() for name in names}
        self.ip = {name: f"10.0.0.{number}" for number, name in enumerate(names, 2)}
        self._shaped = []
        self.hub.configure("ip_forward", 1)
        for name, node in self.nodes.items():
            self._wire(name, node)

    def _wire(self, name, node):
        ip = self.ip[name]
        near = [
            f"link add to-{name} up type veth peer name eth0 netns {node.path}",
            f"address add {HUB} peer {ip} dev to-{name}",
        ]
        far = [
            f"address add {ip} peer {HUB} dev eth0",
            "link set eth0 up",
            f"route add default via {HUB}",
        ]
        self.hub.run("ip -batch -", near)
        node.run("ip -batch -", far)

    def cut(self, directions):
        """Silently drops what is sent along these (from, to) pairs of IPs, from one instant on."""
        pairs = ", ".join(f"{sender} . {receiver}" for sender, receiver in directions)
        self._filter(f"ip saddr . ip daddr {{ {pairs} }}", "drop")

    def drop_packets_over(self, size, one, other):
        """Between two nodes, as a tunnel does whose MTU nobody was told."""
        pairs = f"{self.ip[one]} . {self.ip[other]}, {self.ip[other]} . {self.ip[one]}"
        self._filter(f"ip saddr . ip daddr {{ {pairs} }} meta length > {size}", "drop")

    def connections(self, caller, callee):
        """The local ports of the TCP connections that one node has to another."""
        listing = output_of(*self.nodes[caller].prefix, "ss", "-Htn", "dst", self.ip[callee])
        lines = (line.split() for line in listing.splitlines())
        return sorted(words[3].partition(":")[2] for words in lines if words[0] == "ESTAB")

    def delivered(self, caller, callee):
        """How many bytes each of those has got across, by its port."""
        words = ("ss", "-HtniO", "state", "established", "dst", self.ip[callee])
        listing = output_of(*self.nodes[caller].prefix, *words)
        counts = re.findall(r":(\d+) .* bytes_acked:(\d+)", listing)
        return collections.Counter({port: int(count) for port, count in counts})

    def stall(self, caller, port):
        """Silently drops both directions of one of those."""
        self._filter_connections(caller, [port], "drop")

    def reset(self, caller, callee):
        """Resets all of those, as a firewall does that has forgotten them. New ones get through."""
        self._filter_connections(caller, self.connections(caller, callee), "reject with tcp reset")

    def narrow(self, sender, receiver, rate):
        """Makes what one node sends to another queue up for so slow a link."""
        device = f"dev to-{receiver}"
        lines = [
            f"qdisc add {device} root handle 1: htb",
            f"class add {device} parent 1: classid 1:1 htb rate {rate} quantum 1500",
            f"filter add {device} parent 1: u32 match ip src {self.ip[sender]} flowid 1:1",
        ]
        self.hub.run("tc -batch -", lines)
        self._shaped.append(device)

    @contextlib.contextmanager
    def delayed(self, sender, receiver, seconds):
        """Makes all that one node sends to another arrive so much later."""
        rule = f"iif to-{sender} to {self.ip[receiver]} lookup 7"
        with contextlib.closing(DelayLine(self.hub, seconds)) as line:
            for device in ("all", line.DEVICE):
                self.hub.configure(f"conf/{device}/rp_filter", 0)
            route = f"route add default dev {line.DEVICE} table 7"
            self.hub.run("ip -batch -", [f"link set {line.DEVICE} up", route, f"rule add {rule}"])
            try:
                yield
            finally:
                self.hub.run(f"ip rule delete {rule}")

    def _filter_connections(self, caller, ports, verdict):
        ports = ", ".join(ports)
        self._filter(f"ip saddr {self.ip[caller]} tcp sport {{ {ports} }}", verdict)
        # The reset that the first rule makes for the caller would be caught by the second.
        back = f"ip daddr {self.ip[caller]} tcp dport {{ {ports} }}"
        self._filter(back if verdict == "drop" else f"{back} tcp flags & rst == 0", verdict)

    def _filter(self, packets, verdict):
        rules = ["table ip cuts {"]
        for hook in _HOOKS:
            rules += [f"chain {hook} {{ type filter hook {hook} priority 0;"]
            rules += [f"{packets} {verdict}; }}"]
        self.hub.run("nft -f -", [*rules, "}"])

    def exempt(self, name):
        """Ends the cuts of one node, and leaves those between others."""
        rule = f"insert rule ip cuts {{}} ip {{}} {self.ip[name]} accept"
        self.hub.run(
            "nft -f -", [rule.format(h, end) for h in _HOOKS for end in ("saddr", "daddr")]
        )

    def heal(self):
        self.hub.run("nft flush ruleset")
        while self._shaped:
            self.hub.run(f"tc qdisc delete {self._shaped.pop()} root")

    def close(self):
        for namespace in (self.hub, *self.nodes.values()):
            namespace.close()


def why_unavailable():
    """Why a Network cannot be made here, or None."""
    try:
        Namespace().close()
    except OSError as error:
        return f"making networks takes root, or the user namespace of ./dev: {error}"
