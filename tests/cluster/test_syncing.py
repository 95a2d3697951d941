"""A file that a command has reported as written outlives a power cut."""

import re

from harness import Cli, wait_until
from harness.members import Etcd


def test_each_new_name_of_a_file_is_synced_in_its_folder(tmp_path):
    certs, trace = tmp_path.resolve() / "certs", tmp_path / "trace"
    Cli(prefix=("strace", "-y", "-e", "trace=fsync,/^rename", "-o", trace))("certs", "init", certs)
    renames = re.findall(r'^rename.*"(.*)/[^/]*".*\n(.*)', trace.read_text(), re.MULTILINE)
    assert len(renames) >= 3
    for folder, next_call in renames:
        assert next_call.startswith("fsync(") and f"<{folder}>" in next_call


def test_a_members_new_folder_and_a_hosts_first_memo_are_synced(make_cluster, tmp_path):
    def traced(name):
        calls = "trace=fsync,/^mkdir,/^rename"
        return ("strace", "-D", "-ff", "-y", "--seccomp-bpf", "-e", calls, "-o", tmp_path / name)

    def is_synced(name, path):
        entry = rf'"{re.escape(str(path))}".*= 0\nfsync\(\d+<{re.escape(str(path.parent))}>'
        return any(re.search(entry, each.read_text()) for each in tmp_path.glob(f"{name}.*"))

    cluster = make_cluster(make_etcd=lambda c: Etcd(c.directory / "etcd", prefix=traced("member")))
    a = cluster.add_host("a", prefix=traced("agent"))
    wait_until(lambda: is_synced("agent", a.state_dir / "a.memo"), "the memo to be synced")
    assert is_synced("agent", a.state_dir)
    assert is_synced("member", cluster.etcd.data)
