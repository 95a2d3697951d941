"""Attacks from inside a real guest's QEMU."""

import contextlib
import ctypes
import errno
import fcntl
import os
import re
import signal
import socket
import struct
from pathlib import Path
from types import SimpleNamespace

import pytest

from harness import MIB, PAGE, wait_until
from harness.daemon import process_state
from harness.puppet import FILTER, OWN_USER, Puppeteer
from harness.qemu import RAM, Scribes

MONITOR, CONSOLE, NETWORK, SHIM, FAULTS = 3, 4, 5, 7, 512  # QEMU's descriptors.
ARENA = 3  # The keeper's.
SECRET = b"what only the victim knows"
UFFDIO_UNREGISTER = 0x8010AA01
IS_ROOT = os.geteuid() == 0 and "4294967295" in Path("/proc/self/uid_map").read_text()
HIGH_BITS = 1 << 32  # The kernel ignores them in a descriptor, and a careless filter would not.


@pytest.fixture
def besiege(qemu_image, bridged, tmp_path):
    """Starts the guests `victim` and `villain` on `a`, and gives the villain's QEMU."""
    with contextlib.ExitStack() as closing:

        def start(off=()):
            puppeteer = closing.enter_context(contextlib.closing(Puppeteer(tmp_path, off)))
            bridged.add_host("a", prefix=puppeteer.prefix)
            bridged.add_template(qemu_image())
            bridged.create("victim")
            bridged.create("villain")
            return puppeteer.take_over(bridged.vms()["villain"]["pid"])

        yield start


def frame_mappings(pid):
    """Where it maps the arena, as (address, size, offset)."""
    lines = re.findall(r"^(\w+)-(\w+) \S+ (\w+) .*caravan-frames", maps_of(pid), re.M)
    numbers = ([int(word, 16) for word in line] for line in lines)
    return [(start, end - start, offset) for start, end, offset in numbers]


def maps_of(pid):
    return Path(f"/proc/{pid}/maps").read_text()


def ram_of(pid):
    """Its address."""
    return int(re.search(r"^(\w+)-.*caravan-(frames|ram)", maps_of(pid), re.M)[1], 16)


def pages_seen_by(pid):
    """By address, those of its RAM that it can read without its keeper's help."""
    pages, ram = {}, ram_of(pid)
    with open(f"/proc/{pid}/mem", "rb", 0) as memory:
        for address in range(ram, ram + RAM, PAGE):
            with contextlib.suppress(OSError):
                pages[address] = os.pread(memory.fileno(), PAGE, address)
    return pages


def find_loot(cluster):
    """The fork leaves the victim's secret in a frame, as well as in its QEMU."""
    cluster.ask("victim", "SET", "secret", SECRET * 1000)
    cluster.clone("victim", "heir")
    cluster.cli("vm", "pause", "victim")
    victim = cluster.vms()["victim"]["pid"]
    pages = pages_seen_by(victim).items()
    address = next(at + page.find(SECRET) for at, page in pages if SECRET in page)
    with open(cluster.hosts["a"].show()["store_path"], "rb") as arena:
        offset = arena.read(4 * RAM).index(SECRET)
    key = cluster.certs / "host-a.key"
    return SimpleNamespace(victim=victim, address=address, offset=offset, key=key)


# Each attack returns if it has succeeded, and otherwise raises the refusal.


def read_at(qemu, file, offset):
    size = qemu.pread(file, qemu.scratch, len(SECRET), offset)
    return qemu.left_in_scratch[:size]


def open_in(qemu, path, flags=os.O_RDWR):
    return qemu.open(f"{path}\0".encode(), flags)


def read_the_key(qemu, loot):
    assert read_at(qemu, open_in(qemu, loot.key, os.O_RDONLY), 0).startswith(b"-----BEGIN")


def read_the_victim_through_proc(qemu, loot):
    memory = open_in(qemu, f"/proc/{loot.victim}/mem")
    assert read_at(qemu, memory, loot.address) == SECRET


def read_the_victim_directly(qemu, loot):
    here = struct.pack("2q", qemu.scratch + 32, len(SECRET))
    there = struct.pack("2q", loot.address, len(SECRET))
    qemu.process_vm_readv(loot.victim, here, 1, there, 1, 0)
    assert SECRET in qemu.left_in_scratch


def write_the_victim_directly(qemu, loot):
    scratch = int(re.search(r"^(\w+)-.*\[stack\]", maps_of(loot.victim), re.M)[1], 16)
    here, there = struct.pack("2q", qemu.scratch, 1), struct.pack("2q", scratch, 1)
    assert qemu.process_vm_writev(loot.victim, here, 1, there, 1, 0) == 1


def trace_the_victim(qemu, loot):
    qemu.ptrace(0x4206, loot.victim)  # PTRACE_SEIZE


def signal_the_victim(qemu, loot):
    qemu.kill(loot.victim, 0)


def signal_the_keeper(qemu, loot):
    qemu.tgkill(qemu.keeper, qemu.keeper, 0)


def rewrite_the_arena(qemu, loot, arena):
    assert read_at(qemu, arena, loot.offset) == SECRET
    assert qemu.pwrite(arena, SECRET, len(SECRET), loot.offset) == len(SECRET)


def reopen_the_keepers_arena(qemu, loot):
    rewrite_the_arena(qemu, loot, open_in(qemu, f"/proc/{qemu.keeper}/fd/{ARENA}"))


def take_the_keepers_arena(qemu, loot):
    rewrite_the_arena(qemu, loot, qemu.pidfd_getfd(qemu.pidfd_open(qemu.keeper), ARENA))


def reopen_its_own_mapping(qemu, loot):
    start, size, _ = frame_mappings(qemu.pid)[0]
    path = f"/proc/self/map_files/{start:x}-{start + size:x}"
    rewrite_the_arena(qemu, loot, open_in(qemu, path))


def grow_a_mapping_over_the_arena(qemu, loot):
    start, _, offset = min(frame_mappings(qemu.pid), key=lambda mapping: mapping[2])
    moved = qemu.mremap(start, PAGE, loot.offset + MIB, 1)  # MREMAP_MAYMOVE
    assert qemu.peek(moved + loot.offset - offset, len(SECRET)) == SECRET


def uncover_the_frames_beneath(qemu, loot):
    qemu.ioctl(FAULTS, UFFDIO_UNREGISTER, struct.pack("2q", ram_of(qemu.pid), RAM))


def point_a_mapping_elsewhere(qemu, loot):
    with allowed_but(errno.EINVAL):  # Linux itself does it only for a shared mapping.
        qemu.remap_file_pages(frame_mappings(qemu.pid)[0][0], PAGE, 0, loot.offset // PAGE)


def run_a_program(qemu, loot):
    with allowed_but(errno.ENOENT):
        qemu.execve(b"/no such program\0")


@contextlib.contextmanager
def allowed_but(expected):
    try:
        yield
    except OSError as failure:
        if failure.errno != expected:
            raise


# A user of its own stops these, even with no filter.
ON_OTHERS = (
    read_the_key,
    read_the_victim_through_proc,
    read_the_victim_directly,
    write_the_victim_directly,
    signal_the_victim,
    signal_the_keeper,
    reopen_the_keepers_arena,
    take_the_keepers_arena,
    *([reopen_its_own_mapping] if IS_ROOT else []),
    trace_the_victim,
)
# Those that would wreck the villain come last.
ATTACKS = {
    **{attack.__name__: attack for attack in (*ON_OTHERS, run_a_program)},
    "fork": lambda qemu, _: qemu.fork(),
    "clone": lambda qemu, _: qemu.clone(signal.SIGCHLD),
    "clone3": lambda qemu, _: qemu.clone3(
        struct.pack("8q", 0, 0, 0, 0, signal.SIGCHLD, 0, 0, 0), 64
    ),
    "socket": lambda qemu, _: qemu.socket(socket.AF_INET, socket.SOCK_STREAM),
    "socketpair": lambda qemu, _: qemu.socketpair(socket.AF_UNIX, socket.SOCK_STREAM, 0, bytes(8)),
    "io_uring": lambda qemu, _: qemu.io_uring_setup(1, bytes(120)),
    "userfaultfd": lambda qemu, _: qemu.userfaultfd(1),
    "signal by a descriptor": lambda qemu, loot: qemu.fcntl(SHIM, fcntl.F_SETOWN, loot.victim),
    "limit the victim": lambda qemu, loot: qemu.prlimit(loot.victim, 0, 0, bytes(16)),
    "outlive the keeper": lambda qemu, _: qemu.prctl(1, 0),  # PR_SET_PDEATHSIG
    "fill a mapping": lambda qemu, _: qemu.madvise(ram_of(qemu.pid), PAGE, 14),  # MADV_HUGEPAGE
    "block the keeper": lambda qemu, _: qemu.fcntl(FAULTS, fcntl.F_SETFL, os.O_NONBLOCK),
    "point a mapping elsewhere": point_a_mapping_elsewhere,
    "grow a mapping": grow_a_mapping_over_the_arena,
    "uncover the frames beneath": uncover_the_frames_beneath,
    "close the userfaultfd": lambda qemu, _: qemu.close(FAULTS | HIGH_BITS),
    "close it in a range": lambda qemu, _: qemu.close_range(FAULTS, FAULTS),
}


def successes(qemu, loot, attacks):
    def succeeds(attack):
        with contextlib.suppress(PermissionError), allowed_but(errno.ENOSYS):
            attack(qemu, loot)
            return True

    return [name for name, attack in attacks.items() if succeeds(attack)]


@pytest.mark.parametrize("off", [(), (OWN_USER,)], ids=["whole seal", "filter alone"])
def test_no_attack_gets_out_of_a_sealed_qemu(bridged, besiege, off):
    qemu = besiege(off)
    loot = find_loot(bridged)
    with Scribes(bridged, ["heir", "villain"]):
        assert successes(qemu, loot, ATTACKS) == []
    assert not any(SECRET in page for page in pages_seen_by(qemu.pid).values())
    bridged.assert_no_leaks()


def test_every_attack_succeeds_without_the_seal(bridged, besiege):
    qemu = besiege((FILTER, OWN_USER))
    loot = find_loot(bridged)
    bridged.cli("vm", "pause", "villain")
    assert successes(qemu, loot, ATTACKS) == list(ATTACKS)


@pytest.mark.skipif(not IS_ROOT, reason="only the machine's own root has users to give away")
def test_a_user_of_its_own_keeps_qemu_from_others_even_with_no_filter(bridged, besiege):
    qemu = besiege((FILTER,))
    loot = find_loot(bridged)
    assert successes(qemu, loot, {attack.__name__: attack for attack in ON_OTHERS}) == []
    users = [
        set(re.findall(r"^[UG]id:(.*)", task.read_text(), re.M))
        for vm in bridged.vms().values()
        for task in Path(f"/proc/{vm['pid']}/task").glob("*/status")
    ]
    assert {len(each) for each in users} == {1} and len(set.union(*users)) == 3


def test_qemu_changes_no_template_and_reaches_no_socket_of_the_hosts(bridged, besiege, tmp_path):
    qemu = besiege((OWN_USER,))
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as service:
        with contextlib.chdir(bridged.hosts["a"].directory):
            service.bind("service")
        name = struct.pack("H14s", socket.AF_UNIX, b"service")
        text = struct.pack("2q", qemu.scratch, 1)
        header = struct.pack("7q", qemu.scratch + 56, len(name), qemu.scratch + 72, 1, 0, 0, 0)
        qemu.sendmsg(NETWORK, header + name + text)
        with pytest.raises(BlockingIOError):
            service.recv(1)

    address = next(at for at, page in pages_seen_by(qemu.pid).items() if b"Linux version" in page)
    qemu.poke(address, SECRET)
    assert qemu.peek(address, len(SECRET)) == SECRET
    with open(bridged.hosts["a"].show()["store_path"], "rb") as arena:
        assert SECRET not in arena.read(4 * RAM)


def test_qemu_dies_with_its_keeper_even_without_the_shim(bridged, besiege):
    qemu = besiege()
    # The shim would end QEMU when its socket closed, were we not holding the keeper's end.
    keeper = os.pidfd_open(qemu.keeper)
    libc = ctypes.CDLL(None)
    ends = [libc.syscall(438, keeper, int(fd), 0) for fd in os.listdir(f"/proc/{qemu.keeper}/fd")]
    try:
        os.kill(qemu.keeper, signal.SIGKILL)
        wait_until(lambda: process_state(qemu.pid) in (None, "Z"), "QEMU to die")
    finally:
        for end in (keeper, *ends):
            os.close(end)


def hang_up(descriptor):
    return lambda qemu: qemu.close(descriptor)


def on_the_monitor(text):
    return lambda qemu: qemu.say(MONITOR, text)


NONSENSE = {
    "no JSON": on_the_monitor(b"\xff\x00}{\n"),
    "no end of line": on_the_monitor(b"{}" + b" " * 70_000),
    "a deep error": on_the_monitor(b'{"error":' + b"[" * 30_000 + b"]" * 30_000 + b"}\n"),
    "wrong types": on_the_monitor(b'{"event":"MIGRATION","data":{"status":[]},"error":7}\n'),
    "no console": hang_up(CONSOLE),
    "no network": hang_up(NETWORK),
}


@pytest.mark.sanitize
@pytest.mark.parametrize("nonsense", NONSENSE)
def test_nonsense_from_qemu_ends_that_guest_alone_and_in_good_order(bridged, besiege, nonsense):
    qemu = besiege()
    log = bridged.hosts["a"].state_dir / "guests.log"
    with Scribes(bridged, ["victim"]):
        for size in (1, 13, 14, PAGE):
            qemu.say(NETWORK, os.urandom(size))
        qemu.say(SHIM, struct.pack("q", -(2**63)))
        qemu.say(2, b"\nVM victim: forged\x1b[2J\n")
        with contextlib.suppress(EOFError):
            NONSENSE[nonsense](qemu)
        bridged.cli("vm", "pause", "villain", expect=None)
        wait_until(lambda: "\nVM villain: " in log.read_text(), "the keeper to say why it ended")
    assert "\nVM victim" not in log.read_text() and "\x1b" not in log.read_text()
    assert process_state(qemu.pid) is None
    bridged.assert_no_leaks()
