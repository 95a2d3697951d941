"""Real guests, while nothing goes wrong. test_real_faults.py has the rest."""

import json
import time
from pathlib import Path

import pytest
from harness import (
    FAILED,
    MIB,
    PAGE,
    REFUSED,
    apply_herd,
    frames_of,
    output_of,
    snapshot,
    wait_until,
)
from test_known_defects import known_defect, promise

from .rig import FAMILY, HEIRLOOM, RAM, Scribes, boot_flags, shell

MOST_MAPPINGS = int(Path("/proc/sys/vm/max_map_count").read_text())


def macs(qemu):
    """As the clients' machine has learnt them."""
    neighbours = json.loads(output_of("ip", "-4", "-json", "neighbour", "show", "dev", "switch"))
    return {each["dst"]: each["lladdr"] for each in neighbours}


def assert_on_time(qemu, name, set_after):
    """Its clock was set to the second after that time, and cannot have run faster than ours."""
    assert set_after - 1 <= int(qemu.ask(name, "TIME")[0]) <= time.time() + 1


@pytest.mark.thorough
def test_a_template_is_made_by_booting_and_may_have_two_processors(qemu):
    machine = ("--qemu", "--size", RAM, "--cpus", 2, "--cpu", "Nehalem", *boot_flags())
    qemu.cli("template", "create", "twin", "--host", "a", *machine)
    qemu.create("vm", template="twin")
    with Scribes(qemu, ["vm"]) as scribes:
        for host in "bab":
            qemu.move(["vm"], host)
            scribes.wait_for_answers()
    assert "2" in shell(qemu.cli, "vm", "grep -c 'model name.*Nehalem' /proc/cpuinfo")
    qemu.assert_no_leaks()


@pytest.mark.thorough
def test_the_default_processor_is_x86_64_v3_and_a_host_without_it_is_refused(qemu):
    qemu.create("web")
    flags = " ".join(shell(qemu.cli, "web", "grep ^flags /proc/cpuinfo")).split()
    v2 = "cx16 lahf_lm popcnt pni sse4_1 sse4_2 ssse3"
    assert set(f"{v2} abm avx avx2 bmi1 bmi2 f16c fma movbe xsave".split()) <= set(flags)
    # TCG lacks AVX-512 as an old processor lacks AVX2.
    with qemu.other_qemu("b", 'exec $qemu "${@/+avx2/+avx512f}"'):
        for flags in (["--dry-run"], []):
            refusal = qemu.cli("migrate", "web", "--to", "b", *flags, expect=REFUSED)
            assert "processor x86-64-v3" in refusal["reason"]
    qemu.move(["web"], "b")


@pytest.mark.thorough
def test_the_clock_loses_no_time_with_moves_and_pauses(qemu):
    def lag():
        """Each answer was made after its question, so the least is nearest to the truth."""
        lags = []
        for _ in range(50):
            seconds, micros = connection("TIME")
            lags.append(time.time() - int(seconds) - int(micros) / 1e6)
        return min(lags)

    qemu.create("web")
    connection = qemu.connect("web")
    before = lag()
    for host in "ba":
        qemu.cli("vm", "pause", "web")  # So that a stop is far longer than any delay of an answer.
        time.sleep(0.5)
        qemu.move(["web"], host)
        qemu.cli("vm", "resume", "web")
    qemu.move(["web"], "b")
    assert abs(lag() - before) < 0.25


@pytest.mark.thorough
def test_a_clone_that_fails_leaves_its_parent_whole(qemu):
    qemu.create("parent")
    qemu.ask("parent", "DEBUG", "POPULATE", 1000, "heirloom", PAGE)
    digest = qemu.ask("parent", "DEBUG", "DIGEST-VALUE", "heirloom:999")
    with Scribes(qemu, ["parent"]) as scribes:
        with qemu.other_qemu("a", "echo out of order >&2; exit 1"):
            for _ in range(2):
                refusal = qemu.cli.error("vm", "clone", "parent", "child", expect=FAILED)
                assert "out of order" in refusal
                scribes.wait_for_answers()
        qemu.cli("host", "check", "a")
        qemu.clone("parent", "child")
        qemu.move(["parent", "child"], "b")
    for name in ("parent", "child"):
        assert qemu.ask(name, "DEBUG", "DIGEST-VALUE", "heirloom:999") == digest
    qemu.assert_no_leaks()


@pytest.mark.xdist_group("large")
@pytest.mark.timeout(600)
@pytest.mark.thorough
def test_a_large_guest_that_has_rewritten_scattered_pages_moves(bridged):
    keys = 300_000  # A page each.
    rewritten = f"""
        local marked = 0
        for key = ARGV[1], ARGV[2] - 1 do
          if tonumber(string.sub(redis.sha1hex(key), 1, 4), 16) % 5 < 2 then
            if ARGV[3] == 'write' then redis.call('SETRANGE', 'key:' .. key, {PAGE // 2}, 'x') end
            marked = marked + redis.call('BITCOUNT', 'key:' .. key, {PAGE // 2}, {PAGE // 2}) / 4
          end
        end
        return marked"""

    def count(action):
        slices = range(0, keys, 10_000)
        return sum(connection("EVAL", rewritten, 0, at, at + 10_000, action) for at in slices)

    bridged.add_host("a", "2560MiB")
    bridged.add_host("b", "2GiB")
    machine = ("--qemu", "--size", "2GiB", *boot_flags(f"keys={keys}"))
    bridged.cli("template", "create", "linux", "--host", "a", *machine)
    bridged.create("large")
    connection = bridged.connect("large")
    marked = count("write")
    assert 0.39 < marked / keys < 0.41

    # A clone would take turns between the template's frames and its parent's, page by page.
    if MOST_MAPPINGS < 100_000:
        assert "vm.max_map_count" in bridged.cli.error("vm", "clone", "large", "x", expect=FAILED)
    bridged.cli("vm", "pause", "large")  # It is growing no longer, whatever its recent rate says.
    wait_until(lambda: fits(bridged, "large", "b"), "the dry run to pass")
    bridged.move(["large"], "b")
    bridged.cli("vm", "resume", "large")
    assert count("read") == marked
    vm = bridged.vms()["large"]
    assert len(Path(f"/proc/{vm['pid']}/maps").read_text().splitlines()) < 5000
    bridged.assert_no_leaks()


def fits(qemu, name, host):
    status = qemu.cli("migrate", name, "--to", host, "--dry-run", expect=None)
    assert "mappings" not in status.get("reason", "")
    return status["state"] != "refused"


@pytest.mark.thorough
@known_defect("a template's frames need whole free blocks", MOST_MAPPINGS < 100_000)
def test_a_destination_whose_free_frames_are_scattered_takes_a_guest_that_fits(bridged):
    bridged.add_host("a", "1GiB")
    bridged.add_host("b", "2800MiB")
    machine = ("--qemu", "--size", "1GiB", *boot_flags("keys=150000"))
    bridged.cli("template", "create", "linux", "--host", "a", *machine)
    bridged.create("large", "--paused")
    bridged.cli("template", "create", "sieve", "--host", "b", "--size", "1800MiB")
    idle = ("--private-fraction", 0.48, "--writes-per-s", 0, "--reads-per-s", 0)
    bridged.cli("vm", "create", "sieve", "--host", "b", "--template", "sieve", *idle)
    bridged.cli("template", "delete", "sieve", "--host", "b", "--force")
    status = bridged.cli("migrate", "large", "--to", "b", expect=None)
    promise("mappings" not in status["reason"], status["reason"])
    assert status["state"] == "committed"


def test_a_host_with_both_kinds_of_guest_is_drained_in_every_mode(qemu):
    apply_herd(qemu)
    qemu.create("web")
    with Scribes(qemu, ["web"]):
        for (source, to), mode in zip(("ab", "ba", "ab"), ("postcopy", "relay", "auto")):
            assert qemu.cli("drain", source, "--to", to, "--mode", mode)["state"] == "committed"
            qemu.cli("host", "uncordon", source)
    assert qemu.placement() == {("b", "running")}
    qemu.assert_no_leaks()


def test_qemu_is_sealed_and_no_memory_goes_into_a_core_file(qemu):
    process = Path(f"/proc/{qemu.create('web')['pid']}")
    assert all("Seccomp:\t2" in (task / "status").read_text() for task in process.glob("task/*"))
    files = [str(descriptor.readlink()) for descriptor in process.glob("fd/*")]
    assert not [file for file in files if "frames" in file or "ledger" in file or "ns/" in file]
    for pid in qemu.processes_of("web", "a").values():
        assert int(Path(f"/proc/{pid}/coredump_filter").read_text(), 16) == 0


def test_clones_and_forks_have_their_own_address_time_and_data(qemu):
    began = time.time()
    qemu.create("parent")
    qemu.create("cousin")
    qemu.ask("parent", "SET", "before", "the fork")
    with Scribes(qemu, ["parent"]):
        forked = time.time()
        qemu.clone("parent", "child")
    qemu.ask("parent", "SET", "after", "parent")
    qemu.ask("child", "SET", "after", "child")

    answers = [qemu.ask(name, "MGET", "before", "after") for name in FAMILY]
    assert answers == [[b"the fork", b"parent"], [b"the fork", b"child"], [None, None]]
    assert len({macs(qemu)[qemu.ip[name]] for name in FAMILY}) == 3
    assert_on_time(qemu, "cousin", began)
    assert_on_time(qemu, "child", forked)
    qemu.assert_no_leaks()


def test_guests_keep_connections_writes_and_sharing_there_and_back(qemu):
    qemu.raise_family()
    with Scribes(qemu, FAMILY) as scribes:
        known_as = macs(qemu)
        for host, flags in zip("bab", ((), ("--mode", "precopy"), ("--commit", "each"))):
            used = len(frames_of(qemu, FAMILY))
            qemu.move(FAMILY, host, *flags)
            scribes.wait_for_answers()
            # They go on splitting pages, but those that hold the heirloom nobody writes.
            assert qemu.inherited_bytes() > HEIRLOOM
            assert len(frames_of(qemu, FAMILY)) < 1.5 * used
            qemu.cli("host", "check", host)
    assert macs(qemu) == known_as
    qemu.assert_no_leaks()


@pytest.mark.thorough
def test_paused_guests_arrive_paused_with_the_same_bytes_and_sharing(qemu):
    qemu.raise_family()
    connections = [qemu.connect(name) for name in FAMILY]
    assert [connection("INCR", "count") for connection in connections] == [1, 1, 1]
    qemu.cli("vm", "pause", *FAMILY)
    before = snapshot(qemu, FAMILY)
    for host in "ba":
        qemu.move(FAMILY, host)
        assert qemu.placement() == {(host, "paused")}
        snapshot(qemu, FAMILY).assert_equals(before)
    qemu.clone("child", "grandchild")  # Of a QEMU that has yet to run.
    assert qemu.ask("grandchild", "GET", "count") == b"1"
    qemu.cli("vm", "resume", *FAMILY)
    assert [connection("INCR", "count") for connection in connections] == [2, 2, 2]
    qemu.assert_no_leaks()


def test_guests_outlive_their_agent_and_the_next_one_adopts_them(qemu):
    qemu.raise_family()
    with Scribes(qemu, FAMILY) as scribes:
        # The fork gives the parent a new QEMU, which it has by the time it answers.
        pids = {name: vm["pid"] for name, vm in qemu.vms().items()}
        qemu.hosts["a"].kill_agent()
        # That is more than it may owe an agent that is there.
        qemu.ask("cousin", "DEBUG", "POPULATE", 16 * MIB // PAGE, "meanwhile", PAGE)
        scribes.wait_for_answers()
        qemu.hosts["a"].start()
        assert {name: vm["pid"] for name, vm in qemu.vms().items()} == pids
        qemu.cli("host", "check", "a")
        qemu.clone("child", "grandchild")
        qemu.move([*FAMILY, "grandchild"], "b")
        assert qemu.ask("grandchild", "EXISTS", "heirloom:1999") == 1
    qemu.assert_no_leaks()


@pytest.mark.thorough
def test_a_clone_has_its_own_link_local_address(qemu):
    def address(name):
        return [line for line in shell(qemu.cli, name, "ip -6 addr show eth0") if "fe80" in line]

    qemu.create("parent", then="echo 0 >/proc/sys/net/ipv6/conf/eth0/disable_ipv6")
    (parents,) = wait_until(lambda: address("parent"), "the parent's address")
    qemu.cli("vm", "clone", "parent", "child")
    (childs,) = wait_until(lambda: address("child"), "the child's address")
    assert childs.split()[1] != parents.split()[1]
