"""Fails each kind of system call in an agent, a member and commands. All must work afterwards.

By default it fails the first call of a few kinds that only our own code makes. CARAVAN_SWEEP=N
takes every kind, and draws N times for each which call fails, from CARAVAN_SWEEP_SEED.
"""

import collections
import itertools
import os
import random
import subprocess
import time

import pytest
from harness import (
    BIN,
    FAILED,
    GuestClient,
    Member,
    assert_sound,
    fetch,
    free_address,
    output_of,
    wait_until,
)
from harness.daemon import PATIENCE_S
from harness.refusals import Refusal, count_refusals, end_refusals, was_refused

QUICK = ("accept4", "fallocate", "fsync,fdatasync", "getdents64")
KINDS = {
    "accept4": "ENFILE",
    "fallocate": "ENOSPC",
    "flock": "ENOLCK",
    "fsync,fdatasync": "EIO",
    "ftruncate": "EIO",
    "getcwd": "ENOENT",
    "getdents64": "EIO",
    "memfd_create": "ENFILE",
    "mkdirat,?mkdir": "ENOSPC",
    "pidfd_open": "ENFILE",
    "pipe2": "ENFILE",
    "pread64": "EIO",
    "pwrite64": "ENOSPC",
    "readlinkat,?readlink": "ENOMEM",
    "renameat2,?renameat,?rename": "EIO",
    "unlinkat,?unlink": "EIO",
    "bind": "EADDRINUSE",
    "clone3,clone": "EAGAIN",
    "connect": "EADDRNOTAVAIL",
    "epoll_create1": "ENFILE",
    "epoll_ctl": "ENOSPC",
    "eventfd2": "ENFILE",
    "getrandom": "EINTR",
    "getsockname": "ENOBUFS",
    "listen": "EADDRINUSE",
    "lseek": "EIO",
    "madvise": "EAGAIN",
    "mmap": "ENOMEM",
    "newfstatat,statx": "EIO",
    "openat": "ENFILE",
    "ppoll,?poll": "ENOMEM",
    "read": "EIO",
    "recvmsg,recvfrom": "ENOMEM",
    "sendmsg,sendto": "ENOMEM",
    "setsockopt": "ENOMEM",
    "socket": "ENFILE",
    "write": "ENOSPC",
}
# Each new stream has threads of its own, so a migration would meet these at every attempt. And gRPC
# counts on it that an eventfd can be read.
ONLY_AT_THE_START = ("read", "write", "recvmsg,recvfrom", "sendmsg,sendto")
# gRPC aborts as it starts without them, and the unit then starts the program again.
FATAL_AT_THE_START = ("epoll_create1", "epoll_ctl", "eventfd2")
FEW_REFUSALS = 5  # More than one command meets, unless it tries again and again.


def batches():
    """Each has a cluster of its own."""
    draws = int(os.environ.get("CARAVAN_SWEEP", 0))
    if draws == 0:
        yield pytest.param([Refusal(calls, KINDS[calls]) for calls in QUICK], id="quick")
    chance = random.Random(int(os.environ.get("CARAVAN_SWEEP_SEED", 0)))
    for kind in KINDS.items():
        for nth in sorted({int(128 ** chance.random() ** 2) for _ in range(draws)}):
            yield pytest.param([Refusal(*kind, nth)], id=str(Refusal(*kind, nth)))


class Site:
    """Hosts a and b. The VM on a has a write that must outlast everything."""

    def __init__(self, cluster):
        self.cluster, self.cli = cluster, cluster.cli
        self.trace = cluster.directory / "trace"
        self.numbers = itertools.count()
        self.http = free_address()
        self.a = cluster.add_host("a", flags=("--http", self.http))
        cluster.add_host("b")
        self.cli("template", "create", "base", "--host", "a", "--size", "1MiB")
        self.cli("vm", "create", "kept", "--host", "a", "--template", "base")
        assert GuestClient(cluster.vms()["kept"]["address"])("SET", 0, "kept")

    def chores(self):
        name = f"n{next(self.numbers)}"
        image = self.cluster.directory / "image"
        image.write_bytes(name.encode().ljust(8) * (1 << 17))
        return [
            ("template", "create", name, "--host", "a", "--from", image),
            ("template", "copy", name, "--to", "b"),
            ("vm", "create", name, "--host", "a", "--template", name),
            ("vm", "dump", name),
            ("migrate", "kept", "--to", "b"),
            ("migrate", "kept", "--to", "a"),
            ("vm", "delete", name),
            ("template", "delete", name, "--host", "a"),
            ("etcd", "snapshot", self.cluster.directory / f"{name}.snapshot"),
        ]

    def attempt(self, words, prefix=(), traced=None):
        """It may fail, but must end with one of the documented codes."""
        deadline = time.monotonic() + PATIENCE_S
        refused = count_refusals(self.trace)
        with subprocess.Popen(
            [*prefix, *self.cli.command(*words)],
            env=self.cli.environment,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            errors="replace",
        ) as command:
            try:
                if traced:
                    self.lift_a_tracer_that_only_slows(command, traced, refused)
                _, stderr = command.communicate(timeout=deadline - time.monotonic())
            finally:
                command.kill()
        assert_sound(stderr, words)
        assert command.returncode in range(6), (words, stderr)

    def lift_a_tracer_that_only_slows(self, command, traced, refused_before):
        """strace stops every call of every thread, refused or not. On a busy machine that alone
        breaks a migration's link again and again. A command that hangs does so without the tracer
        too, and one that goes round because it is refused keeps its tracer."""
        try:
            command.communicate(timeout=PATIENCE_S / 2)
        except subprocess.TimeoutExpired:
            if count_refusals(self.trace) - refused_before < FEW_REFUSALS:
                end_refusals(traced.pid)

    def attempt_chores(self, prefix=(), traced=None):
        for words in self.chores():
            self.attempt(words, prefix, traced)

    def assert_works(self):
        def settled():
            vms = self.cli("vm", "list", expect=None)
            hosts = self.cli("host", "list", expect=None)
            return (
                "error" not in (*vms, *hosts)
                and {host["state"] for host in hosts} == {"ready"}
                and next(vm for vm in vms if vm["name"] == "kept")["state"] == "running"
            )

        wait_until(settled, "the hosts to be ready and the VM to run")
        if self.cluster.vms()["kept"]["host"] == "b":
            self.cli("migrate", "kept", "--to", "a")
        for words in self.chores():
            self.cli.run(*words)
        assert GuestClient(self.cluster.vms()["kept"]["address"])("GET", 0).startswith(b"kept")
        assert fetch(self.http, "/healthz")[0] == 200
        self.cli("host", "check", "a")


@pytest.fixture
def site(cluster):
    return Site(cluster)


@pytest.fixture(params=list(batches()))
def refusals(request, site):
    def each():
        struck = 0
        for refusal in request.param:
            print(refusal)
            site.trace.unlink(missing_ok=True)
            yield refusal
            struck += was_refused(site.trace)
        site.assert_works()
        assert struck > 0 or len(request.param) == 1

    return each()


def past_the_loader(refusal):
    """The same, counted from where the program's own code begins."""
    lines = output_of("strace", "-qq", f"--trace={refusal.calls}", BIN / "caravan", "--version")
    made = collections.Counter(line.partition("(")[0] for line in lines.splitlines() if "(" in line)
    return refusal._replace(nth=refusal.nth + max(made.values(), default=0))


def start_as_its_unit_would(daemon, begin, refusal, trace, answers):
    usual, logged = daemon.command, len(daemon.log())
    daemon.command = [*refusal.prefix(trace), *usual]
    begin()
    daemon.command = usual
    wait_until(lambda: not daemon.running() or answers(), "it to start or end")
    end_refusals(daemon.pid)
    if not daemon.running():
        aborted = daemon.exit_code() is None and refusal.calls in FATAL_AT_THE_START
        assert aborted or daemon.exit_code() == FAILED, daemon.log()[logged:]
        begin()
        wait_until(answers, "the next one to start")


def test_a_running_agent(site, refusals):
    for refusal in refusals:
        if refusal.calls in ONLY_AT_THE_START:
            continue
        with refusal.within(site.a.pid, site.trace):
            site.attempt_chores(traced=site.a)
        assert site.a.running()


def test_a_starting_agent(site, refusals):
    def answers():
        return site.cli("host", "show", "a", expect=None).get("pid") == site.a.pid

    for refusal in map(past_the_loader, refusals):
        site.a.kill_agent()
        start_as_its_unit_would(site.a, site.a.begin_start, refusal, site.trace, answers)


def test_a_running_member(site, refusals):
    for refusal in refusals:
        if refusal.calls in ONLY_AT_THE_START:
            continue
        with refusal.within(site.cluster.etcd.pid, site.trace):
            site.attempt_chores(traced=site.cluster.etcd)
        assert site.cluster.etcd.running()


def test_a_starting_member(site, refusals):
    member = site.cluster.etcd
    for refusal in map(past_the_loader, refusals):
        member.kill()
        start_as_its_unit_would(
            member,
            lambda: Member.start(member),
            refusal,
            site.trace,
            member.answers,
        )


def test_commands(site, refusals):
    for refusal in map(past_the_loader, refusals):
        site.attempt_chores(refusal.prefix(site.trace))
