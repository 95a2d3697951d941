"""The template files and records that release 0.1.0 itself has written open whole."""

import signal

from harness import wait_until
from test_template_names import copies, give, take, version_on
from test_templates import files_of, power_off
from test_upgrade import cluster, etcdctl_of_bare, upgrade  # noqa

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

    upgrade(cluster, a, b)
    cluster.await_recovery()

    assert (copies(cluster, "held"), copies(cluster, "untagged")) == ({("b", 2)}, {("a", 1)})
    assert version_on(cluster, "a") == 2
    cluster.cli("template", "pick", "web", older)
    assert version_on(cluster, "b") == 1


def test_an_old_state_folder_does_not_contest_what_was_decided_before_the_upgrade(cluster):
    a, b = cluster.add_hosts("a", "b")
    give(cluster, "b", 1)
    b.kill_agent(signal.SIGTERM)
    wait_until(lambda: not etcdctl_of_bare(cluster, "get", "/caravan/hosts/b/alive"), "b to go")
    cluster.cli("host", "delete", "b", "--force")
    give(cluster, "a", 2)
    upgrade(cluster, a, b)
    cluster.await_recovery()
    wait_until(lambda: copies(cluster, "untagged") == {("b", 1)}, "b's copy to lose the name")
    assert version_on(cluster, "a") == 2
