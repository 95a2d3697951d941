"""Three etcd members and three hosts, each in a network namespace, with TLS and access control.

Every pair of nodes has a link of its own. The operator and the clients are in the caller's
namespace. The caller must have private network, mount and process namespaces: see `run`.
"""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path
from time import monotonic as now

from record import HOSTS, IP, MEMBERS, log_time

BIN = Path(os.environ.get("CARAVAN_BIN", "build/bin")).resolve()
RELEASE = Path(os.environ.get("CARAVAN_RELEASES", "build-releases"), "0.2.0/build/bin").resolve()
CAP_FRAMES = 24576
SHORT_LIFE_S = 80  # Of the hosts' certificates, where the members have a signer.
ETCD = ",".join(f"https://{IP[member]}:2379" for member in MEMBERS)
METRICS = {
    "used": "frames_used",
    "reserved": "frames_reserved",
    "peak": "frames_peak",
    "leaked": "frames_leaked",
    "waiting": "vms_waiting_for_memory",
    "etcd": "etcd_up",
}
PROGRAMS = ("caravan", "caravan-guest", "caravan-keeper", "qemu-system-x86_64", "etcd")
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_for(condition, seconds, step=0.1):
    deadline = now() + seconds
    while not (result := condition()) and now() < deadline:
        time.sleep(step)
    return result


def inside(node):
    return [] if node == "operator" else ["nsenter", f"--net=/run/netns/{node}"]


def shell(node, command, text=None):
    return subprocess.run(
        inside(node) + command.split(), input=text, text=True, check=True, capture_output=True
    ).stdout


def parent_of(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Cluster:
    settings = ()

    def __init__(self, folder, recorder, long_links, programs=BIN):
        self.folder, self.note = folder, recorder.note
        self.program = dict.fromkeys(IP, programs / "caravan")  # What each node starts next.
        self.scratch = folder / "scratch"
        self.processes, self.ended_by_us, self.wire = {}, set(), None
        self.arenas = {}
        self.scratch.mkdir()
        Path("/run/netns").mkdir(exist_ok=True)
        for private in ("/run/netns", self.scratch):
            subprocess.run(["mount", "-t", "tmpfs", "none", private], check=True)
        self.certs = self.scratch / "certs"
        os.environ.update(
            CARAVAN_HOME=str(self.scratch), CARAVAN_ETCD=ETCD, CARAVAN_CERTS=str(self.certs)
        )
        self._connect(long_links)
        self._start()

    def _connect(self, long_links):
        lines = {node: ["link set lo up"] for node in IP}
        lines["operator"] += [f"netns add {node}" for node in HOSTS + MEMBERS]
        if long_links:
            pairs = ["-".join(pair) for pair in itertools.combinations(HOSTS, 2)]
            command = [sys.executable, Path(__file__).with_name("wire.py"), *pairs]
            self.wire = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
            self.wire.stdout.readline()
        for one, other in itertools.combinations(IP, 2):
            if not (long_links and one in HOSTS and other in HOSTS):
                lines["operator"].append(
                    f"link add {one}-{other} type veth peer name {other}-{one}"
                )
            for near, far in ((one, other), (other, one)):
                if near != "operator":
                    lines["operator"].append(f"link set {near}-{far} netns {near}")
                lines[near] += [
                    f"addr add {IP[near]} peer {IP[far]} dev {near}-{far}",
                    f"link set {near}-{far} up",
                ]
        for node in IP:
            shell(node, "ip -batch -", "\n".join(lines[node]))

    def _start(self):
        self.must("certs", "init", self.certs)
        self.must(
            "certs",
            "issue",
            self.certs,
            "--etcd-address",
            ",".join(IP[member] for member in MEMBERS),
        )
        life = ["--valid-for", f"{SHORT_LIFE_S}s"] * ("signer" in self.settings)
        if life:
            self.must("certs", "issue", self.certs, "--signer")
        for member in MEMBERS:
            self.start_member(member)
        for host in HOSTS:
            self.must("certs", "issue", self.certs, "--host", host, *life)
            (self.scratch / f"points-{host}").mkdir()
        assert wait_for(lambda: self.command("host", "list")["code"] == 0, 60), "etcd did not start"
        for host in HOSTS:
            self.start_agent(host)
            threading.Thread(target=self._sample, args=[host], daemon=True).start()
        assert wait_for(self.all_reachable, 60), "the agents did not start"

    def all_reachable(self):
        hosts = self.listing("host")
        return len(hosts) == len(HOSTS) and all(host["state"] != "unreachable" for host in hosts)

    # Processes.

    def _spawn(self, node, command, **environment):
        with open(self.folder / f"{node}.log", "a") as log:
            process = self.processes[node] = subprocess.Popen(
                inside(node) + list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=os.environ | environment,
            )
        threading.Thread(target=self._await_exit, args=[node, process], daemon=True).start()

    def _await_exit(self, node, process):
        started, status = now(), process.wait()
        self.note(
            "exit", node=node, started=started, status=status, caused=process in self.ended_by_us
        )

    def member_flags(self, member):
        members = ",".join(f"{each}={IP[each]}:2380" for each in MEMBERS)
        return ["--name", member, "--members", members, "--data-dir", self.scratch / member]

    def start_member(self, member):
        command = [self.program[member], "etcd", "serve", "--listen", f"{IP[member]}:2379"]
        self._spawn(member, command + self.member_flags(member), GOMAXPROCS="2")

    def leader(self):
        """The member that last logged its own election."""
        terms = {
            member: re.findall(r"became leader at term (\d+)", self.log(member))
            for member in MEMBERS
        }
        return max(MEMBERS, key=lambda member: int(terms[member][-1]) if terms[member] else 0)

    def start_agent(self, host):
        command = [self.program[host], "agent", "--name", host, "--memory", f"{CAP_FRAMES * 4}KiB"]
        command += [
            "--listen",
            f"{IP[host]}:7400",
            "--http",
            f"{IP[host]}:7480",
            "--state-dir",
            self.scratch / host,
        ]
        self._spawn(host, command, CARAVAN_FAULT_POINTS=str(self.scratch / f"points-{host}"))

    def end(self, node, number=signal.SIGKILL):
        """Ends a node's agent or etcd member, and leaves its VMs alone."""
        process = self.processes[node]
        self.ended_by_us.add(process)
        process.send_signal(number)
        process.send_signal(signal.SIGCONT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            return process.wait(15)
        self.note("stuck", what=f"the agent of {node} did not end within 15 s of signal {number}")
        process.kill()
        process.wait()

    def pids(self, node, vm=None):
        """All the processes of a node, or those of one VM there, oldest first."""
        namespace, found = os.stat(f"/run/netns/{node}").st_ino, []
        for pid in sorted(int(name) for name in os.listdir("/proc") if name.isdigit()):
            with contextlib.suppress(OSError):
                if os.stat(f"/proc/{pid}/ns/net").st_ino != namespace:
                    continue
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if words[0].endswith(PROGRAMS) and (
                    not vm or ("--vm", vm) in itertools.pairwise(words) or parent_of(pid) in found
                ):
                    found.append(pid)
        return found

    def is_stopped(self, host):
        with contextlib.suppress(OSError):
            return (
                Path(f"/proc/{self.processes[host].pid}/stat")
                .read_text()
                .rpartition(")")[2]
                .split()[0]
                == "T"
            )

    def back_up_folder(self, host):
        shutil.copytree(self.scratch / host, self.scratch / f"{host}.old")

    def replace_folder(self, host, how):
        if how != "kept":
            shutil.rmtree(self.scratch / host, ignore_errors=True)
        if how == "old":
            shutil.copytree(self.scratch / f"{host}.old", self.scratch / host)

    # Links.

    def shape(self, sender, receiver, mbit):
        burst, queue = ("128kb", "20ms") if mbit >= 50 else ("4kb", "100ms")
        rate = f"rate {round(mbit * 1000)}kbit burst {burst} latency {queue}"
        shell(sender, f"tc qdisc replace dev {sender}-{receiver} root tbf {rate}")

    def delay(self, one, other, rtt_ms, loss):
        for way in ((one, other), (other, one)) if self.wire else ():
            print(*way, rtt_ms / 2000, loss, file=self.wire.stdin, flush=True)

    # What an operator can see.

    def command(self, *words, timeout=45, started=None, **tags):
        """Runs `caravan -o json`, and records what came of it. `started` is told of its process."""
        words, start = list(map(str, words)), now()
        with open(self.scratch / f"stderr-{threading.get_ident()}", "w+") as errors:
            process = subprocess.Popen(
                [self.program["operator"], *words, "-o", "json"],
                stdout=subprocess.PIPE,
                stderr=errors,
            )
            if started:
                started(process, Path(errors.name))
            try:
                output, hung = process.communicate(timeout=timeout)[0], False
            except subprocess.TimeoutExpired:
                process.kill()
                output, hung = process.communicate()[0], True
            errors.seek(0)
            said = errors.read()[-400:]
        try:
            value = json.loads(output)
        except ValueError:
            value = None
        killed = process in self.ended_by_us
        return self.note(
            "command",
            t=start,
            end=now(),
            words=words,
            code=process.returncode,
            value=value,
            hung=hung,
            killed=killed,
            said=said if process.returncode else "",
            **tags,
        )

    def must(self, *words, **options):
        result = self.command(*words, **options)
        assert (
            result["code"] == 0
        ), f"`caravan {' '.join(result['words'])}` failed: {result['said']}"
        return result["value"]

    def listing(self, noun):
        value = self.command(noun, "list")["value"]
        return value if isinstance(value, list) else []

    def raw(self, *words):
        return subprocess.run([self.program["operator"], *words], capture_output=True, timeout=45)

    def http(self, host, path):
        """The status, which is 0 if there is no answer, and the text."""
        try:
            with HTTP.open(f"http://{IP[host]}:7480{path}", timeout=5) as reply:
                return reply.status, reply.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, ""
        except OSError:
            return 0, ""

    def metrics(self, host):
        """Every metric, without its prefix, and the statuses of the two health checks."""
        pairs = re.findall(r"^caravan_(\S+) (\S+)$", self.http(host, "/metrics")[1], re.M)
        health = {path: self.http(host, path)[0] for path in ("/healthz", "/readyz")}
        return {name: float(figure) for name, figure in pairs} | health

    def _sample(self, host):
        """Four times a second, the host's counts of frames, and the real size of its arena."""
        while True:
            start = now()
            with contextlib.suppress(Exception):  # An agent that is down or frozen gives no sample.
                text = HTTP.open(f"http://{IP[host]}:7480/metrics", timeout=1).read().decode()
                figures = {
                    key: re.search(rf"^caravan_{name} (\S+)", text, re.M)[1]
                    for key, name in METRICS.items()
                }
                figures = {key: int(float(figure)) for key, figure in figures.items()}
                self.note("sample", t=start, host=host, real=self.real_frames(host), **figures)
            time.sleep(0.25)

    def real_frames(self, host):
        descriptors = Path(f"/proc/{self.processes[host].pid}/fd")
        if host not in self.arenas or self.arenas[host].parent != descriptors:
            self.arenas[host] = next(path for path in descriptors.iterdir() if is_arena(path))
        return self.arenas[host].stat().st_blocks // 8

    def log(self, node):
        return (self.folder / f"{node}.log").read_text(errors="replace")

    def note_points(self):
        """Copies into the record the moments at which the agents passed their fault points."""
        offset = time.time() - now()
        for host in HOSTS:
            for stamp, name in re.findall(r'time=(\S+) .*msg="fault point (\w+)"', self.log(host)):
                self.note("point", t=log_time(stamp) - offset, host=host, name=name)


def is_arena(path):
    with contextlib.suppress(OSError):
        return "caravan-frames" in os.readlink(path) and path.stat().st_size >= CAP_FRAMES * 4096
