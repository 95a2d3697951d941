"""The template files and records that release 0.1.0 itself has written open whole."""

import signal

from test_template_names import copies, give, take, version_on
from test_templates import files_of, power_off
from test_upgrade import cluster  # noqa

# flake8: noqa: F811 (the fixture is imported)


def test_a_refused_file_becomes_untagged_and_can_be_picked(cluster):
    a, b = cluster.add_hosts("a", "b")
    file = a.state_dir / "templates" / "web"
    older = give(cluster, "a", 1)
    contents = file.read_bytes()
    take(cluster, "a")
    give(cluster, "a", 2)
    give(cluster, "b", 2)
    cluster.cli("vm", "create", "old", "--host", "b", "--template", "web", "--paused")
    power_off(a)
    file.write_bytes(contents)
    a.start()
    assert [each.name for each in files_of(a)] == ["web~refused"]

    for host in (a, b):
        host.kill_agent(signal.SIGTERM)
    for member in cluster.etcd.bare:
        member.interrupt()
    for member in cluster.etcd.members.values():
        member.start()
    for member in cluster.etcd.members.values():
        member.wait_until_it_serves()
    cluster.cli = cluster.new_cli
    cluster.cli("etcd", "upgrade")
    for host in (a, b):
        host.use(cluster.cli)
        host.start()
    cluster.await_recovery()

    assert (copies(cluster, "held"), copies(cluster, "untagged")) == ({("b", 2)}, {("a", 1)})
    assert version_on(cluster, "a") == 2
    cluster.cli("template", "pick", "web", older)
    assert version_on(cluster, "b") == 1
