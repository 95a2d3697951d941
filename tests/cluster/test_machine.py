"""What an agent and its VMs take from the machine, beyond their frames."""

import os
import re
import tempfile
from pathlib import Path


from harness import MIB, PAGE, GuestClient, apply_herd, free_address
from harness import page_map, wait_until

MACHINE_BYTES = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE")


def test_no_core_dump_would_hold_the_hosts_frames(cluster):
    a, _ = cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1)
    for pid in (a.pid, cluster.vms()["web-0"]["pid"]):
        mappings = Path(f"/proc/{pid}/smaps").read_text()
        flags = re.findall(r"caravan-frames.*?^VmFlags:(.*?)$", mappings, re.M | re.S)
        assert flags and all("dd" in each.split() for each in flags)


def test_a_cap_that_leaves_the_machine_nothing_is_refused(cluster, tmp_path):
    cluster.cli("certs", "issue", cluster.certs, "--host", "a")
    flags = ("--memory", MACHINE_BYTES, "--listen", free_address(), "--state-dir", tmp_path / "a")
    errors = cluster.cli.error("agent", "--name", "a", *flags)
    assert cluster.cli("host", "list") == []
    most = re.search(r"can keep a cap of (\w+)", errors)[1]
    assert cluster.add_host("a", most, issue=False).show()["state"] == "ready"


def test_and_so_is_one_whose_frames_are_in_a_file_on_tmpfs(cluster, tmp_path):
    cluster.cli("certs", "issue", cluster.certs, "--host", "a")
    flags = ("--memory", MACHINE_BYTES, "--listen", free_address(), "--state-dir", tmp_path / "a")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        flags += ("--store-file", f"{folder}/frames")
        assert "can keep a cap of" in cluster.cli.error("agent", "--name", "a", *flags)
        assert os.listdir(folder) == []


def test_an_agent_that_adopts_vms_lowers_a_cap_that_cannot_be_kept(cluster):
    a = cluster.add_host("a", MACHINE_BYTES, flags=["--overcommit"])
    cluster.add_host("b")
    assert a.show()["memory_cap_bytes"] == MACHINE_BYTES
    apply_herd(cluster, count=1)
    a.kill_agent()
    a.command.remove("--overcommit")
    a.start()
    cap = a.show()["memory_cap_bytes"]
    assert cap < MACHINE_BYTES
    a.wait_for_log("the cap is lowered")
    assert [h["memory_cap_bytes"] for h in cluster.cli("host", "list") if h["name"] == "a"] == [cap]
    assert GuestClient(cluster.vms()["web-0"]["address"])("SET", 0, "served")
    cluster.cli("host", "check", "a")


def test_vms_that_split_pages_side_by_side_need_few_of_the_kernels_page_tables(cluster):
    a = cluster.add_host("a")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "16MiB")
    names = [f"v{i}" for i in range(8)]
    workload = ("--private-fraction", 0, "--cow-fraction", 1, "--split-limit", 0.5)
    for name in names:
        cluster.cli("vm", "create", name, "--host", "a", "--template", "t", "--paused", *workload)
    template = set(page_map(cluster, "v0"))
    cluster.cli("vm", "resume", *names)
    wait_until(lambda: a.show()["frames_used"] * PAGE > 48 * MIB, "the VMs to split pages")
    cluster.cli("vm", "pause", *names)
    for name in names:
        own = set(page_map(cluster, name)) - template
        assert len({frame // 512 for frame in own}) <= len(own) // 512 + 2


def threads_named(name, pid):
    def is_one(thread):
        try:
            return (thread / "comm").read_text().strip() == name
        except (FileNotFoundError, ProcessLookupError):
            return False

    return sum(map(is_one, Path(f"/proc/{pid}/task").iterdir()))


def test_migrations_share_workers_whose_number_goes_by_the_agents_affinity(cluster):
    processors = ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))
    a = cluster.add_host("a", prefix=["taskset", "--cpu-list", processors])
    cluster.add_host("b")
    slowly = ("--to", "b", "--mode", "precopy", "--bandwidth", "1mbit")
    ids = [cluster.begin("migrate", name, *slowly) for name in apply_herd(cluster, count=3)]
    # A new thread has the name of its parent at first.
    wait_until(lambda: threads_named("tick", a.pid) == 3, "all three to be under way")
    wait_until(lambda: threads_named("work", a.pid) == 2, "just two workers")
    for id in ids:
        cluster.cli("migration", "cancel", id)
    wait_until(lambda: threads_named("work", a.pid) == 0, "the workers to end")
