"""Hosts and a member of etcd in network namespaces, and how a script gives its verdict."""

import ctypes
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path
from time import monotonic as now, sleep


HERE = Path(__file__).resolve().parent
SOURCE = HERE.parents[2]
BIN = str(Path(os.environ.get("CARAVAN_BIN", SOURCE / "build/bin"), "caravan").resolve())
CONTROL = "--control" in sys.argv


def judge(case):
    """Runs `case`, which returns whether the promise held, and what was seen."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # So the lab is taken down.
    signal.signal(signal.SIGINT, signal.default_int_handler)  # Or children might ignore it.
    try:
        held, seen = case()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("holds:" if held else "FAULT:", *str(seen).split())
    sys.exit(0 if held else 1)


def sh(command, check=True):
    return subprocess.run(
        command, shell=True, executable="bash", check=check, capture_output=True, text=True
    ).stdout


def wait(condition, seconds=30, step=0.1):
    """The first true value of `condition`, or None."""
    began = now()
    while now() - began < seconds:
        if value := condition():
            return value
        sleep(step)


def packed(*words):
    return b"*%d\r\n" % len(words) + b"".join(
        b"$%d\r\n%s\r\n" % (len(str(word)), str(word).encode()) for word in words
    )


def resp(address, *words, timeout=2):
    """A VM's reply to one request."""
    ip, port = address.rsplit(":", 1)
    with socket.create_connection((ip, int(port)), timeout=timeout) as connection:
        connection.sendall(packed(*words))
        replies = connection.makefile("rb")
        line = replies.readline()
        return replies.read(int(line[1:])) if line[:1] == b"$" else line.strip()


class Lab:
    """`mem` has each host's cap. etcd and the script itself run in the namespace `ctl`."""

    n = 0

    def __init__(self, mem, mbit=1000, flags=None, start=True):
        self.mem, self.mbit, self.flags, self.auto = mem, mbit, flags or {}, start
        Lab.n += 1
        self.ip = {h: f"10.241.0.{i+1}" for i, h in enumerate(["ctl", *mem])}
        self.ns = {h: f"defect-{os.getpid()}-{Lab.n}-{h}" for h in self.ip}
        self.agents = {}
        self.env = {}
        self.prefix = {}

    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="lab-"))
        try:
            for ns in self.ns.values():
                sh(f"ip netns add {ns}; ip -n {ns} link set lo up")
            for a, b in itertools.combinations(self.ip, 2):
                sh(
                    f"ip link add to-{b} netns {self.ns[a]} type veth peer name to-{a} netns"
                    f" {self.ns[b]}"
                )
                for x, y in ((a, b), (b, a)):
                    sh(
                        f"ip -n {self.ns[x]} addr add {self.ip[x]} peer {self.ip[y]} dev to-{y}; ip"
                        f" -n {self.ns[x]} link set to-{y} up"
                    )
                    if a != "ctl":
                        self.rate(x, y, self.mbit)
            for h in self.ip:
                self.nft(
                    h,
                    (
                        "add table inet f; add set inet f cut { type ifname; }; add chain inet f i"
                        " { type filter hook input priority 0; }; add rule inet f i iifname @cut"
                        " drop; add chain inet f x { type filter hook input priority 1; }"
                    ),
                )
            with open(f"/run/netns/{self.ns['ctl']}") as f:
                assert ctypes.CDLL(None).setns(f.fileno(), 0) == 0
            self.url = f"https://{self.ip['ctl']}:2379"
            os.environ.update(
                CARAVAN_HOME=str(self.dir / "home"),
                CARAVAN_ETCD=self.url,
                CARAVAN_CERTS=str(self.dir / "certs"),
            )
            self.cli("certs", "init", self.dir / "certs")
            self.cli("certs", "issue", self.dir / "certs", "--etcd-address", self.ip["ctl"])
            self.start_etcd()
            for h in self.mem:
                self.cli("certs", "issue", self.dir / "certs", "--host", h)
                (self.dir / f"fp-{h}").mkdir()
            if self.auto:
                self.start_all()
        except BaseException:
            self.__exit__()
            raise
        return self

    def start_all(self):
        for h in self.mem:
            self.start(h)
        assert self.ready(), "hosts not ready"

    def ready(self, t=25):
        return wait(
            lambda: sum(h["state"] != "unreachable" for h in self.json("host", "list") or [])
            == len(self.mem),
            t,
            0.2,
        )

    def start_etcd(self):
        ip = self.ip["ctl"]
        flags = ["--name=one", f"--listen={ip}:2379", f"--members=one={ip}:2380"]
        self.etcd = subprocess.Popen(
            [
                BIN,
                "etcd",
                "serve",
                *flags,
                f"--data-dir={self.dir}/etcd",
                f"--certs={self.dir}/certs",
            ],
            stdout=open(self.dir / "etcd.log", "a"),
            stderr=subprocess.STDOUT,
        )

    def start(self, h, out=None):
        flags = [f"--name={h}", f"--memory={self.mem[h]}", f"--listen={self.ip[h]}:7400"]
        flags += ["--state-dir", self.dir / h, *self.flags.get(h, [])]
        self.agents[h] = subprocess.Popen(
            ["ip", "netns", "exec", self.ns[h], *self.prefix.get(h, []), BIN, "agent", *flags],
            stdout=out or open(self.dir / f"{h}.log", "a"),
            stderr=subprocess.STDOUT,
            start_new_session=True,
            env={
                **os.environ,
                "CARAVAN_FAULT_POINTS": str(self.dir / f"fp-{h}"),
                **self.env.get(h, {}),
            },
        )

    def __exit__(self, *_):
        for h, ns in self.ns.items():
            self.signal(h, 9)
            sleep(0.05)
            self.signal(h, 9)
            sh(f"ip netns del {ns}", False)
        shutil.rmtree(self.dir, ignore_errors=True)

    def pids(self, h):
        return [
            p
            for p in map(int, sh(f"ip netns pids {self.ns[h]}", False).split())
            if p != os.getpid()
        ]

    def signal(self, h, n):
        for p in self.pids(h):
            try:
                os.kill(p, n)
            except ProcessLookupError:
                pass

    def kill_agent(self, h):
        self.agents[h].kill()
        self.agents[h].wait()

    def nft(self, h, t):
        subprocess.run(["nsenter", f"--net=/run/netns/{self.ns[h]}", "nft", t], check=True)

    def rate(self, a, b, mbit):
        sh(
            f"tc -n {self.ns[a]} qdisc replace dev to-{b} root tbf rate {mbit}mbit burst"
            f" {128 if mbit >= 50 else 16}kb latency {20 if mbit >= 50 else 50}ms"
        )

    def cut(self, a, b, both=True):  # a's packets are lost on arrival at b
        self.nft(b, f'add element inet f cut {{ "to-{a}" }}')
        if both:
            self.cut(b, a, False)

    def no_etcd(self, h, replies_only=False):
        self.nft(h, "add rule inet f x tcp sport 2379 drop")
        if not replies_only:
            self.nft("ctl", f"add rule inet f x ip saddr {self.ip[h]} tcp dport 2379 drop")

    def heal(self, *hs):
        for h in hs or self.ip:
            self.nft(h, "flush set inet f cut; flush chain inet f x")

    def run(self, *words, timeout=180):
        return subprocess.run([BIN, *map(str, words)], capture_output=True, timeout=timeout)

    def cli(self, *words):
        d = self.run(*words)
        assert d.returncode == 0, (words, d.stderr[-400:])
        return d.stdout

    def json(self, *words):
        try:
            value = json.loads(self.run(*words, "-o", "json").stdout)
        except ValueError:
            return None
        is_listing = words[:2] in (("host", "list"), ("vm", "list"))
        return None if is_listing and not isinstance(value, list) else value

    def vms(self):
        return {v["name"]: v for v in self.json("vm", "list") or []}

    def bg(self, *words):
        return subprocess.Popen(
            [BIN, *map(str, words), "-o", "json"],
            stdout=subprocess.PIPE,
            stderr=open(self.dir / "cli.log", "a"),
        )

    def result(self, p, t=300):
        o = p.communicate(timeout=t)[0]
        try:
            r = json.loads(o)
        except ValueError:
            r = {}
        r["rc"] = p.returncode
        return r

    def begin(self, *words):
        return self.json(*words, "--detach")["id"]

    def show(self, i):
        return self.json("migration", "show", i) or {}

    def final(self, i, t=120):
        return wait(
            lambda: (m := self.show(i)).get("state") in ("committed", "aborted", "refused") and m,
            t,
            0.2,
        )

    def arm(self, h, point):
        (self.dir / f"fp-{h}" / point).touch()

    def stopped(self, h):
        return open(f"/proc/{self.agents[h].pid}/stat").read().rsplit(")", 1)[1].split()[0] == "T"

    def frames(self, h):
        x = self.json("host", "show", h) or {}
        return x.get("frames_used"), x.get("frames_reserved")


def brief(m):
    return {
        k: round(m[k], 1) if isinstance(m[k], float) else m[k]
        for k in ("rc", "state", "seconds", "reason", "vms_lent", "in_doubt", "error")
        if m and (m.get(k) not in (None, "", False) or k == "rc" and k in m)
    }
