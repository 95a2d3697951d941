"""A template's file that cannot be read or found may be the last copy."""

import signal

import pytest
from harness import FAILED, wait_until
from harness.intruder import record_at
from test_templates import assert_gives_image, file_of, host, image, power_off  # noqa

# flake8: noqa: F811 (the fixtures are imported)


@pytest.mark.parametrize("trouble", ["file", "file on no record", "folder", "not mounted"])
def test_it_is_guarded_and_comes_back_by_itself(cluster, host, image, trouble):
    file = file_of(host)
    if trouble == "file on no record":  # As release 0.1.0 has left one that it could not read.
        contents = file.read_bytes()
        cluster.cli("template", "delete", "web", "--host", "a", "--force")
    power_off(host)
    if trouble == "file on no record":
        file = file.with_name("web")
        file.write_bytes(contents)
    path = file if trouble.startswith("file") else file.parent
    aside = path.rename(host.directory / "aside")
    if trouble != "not mounted":
        path.symlink_to(path)  # Not even root can open that.
    host.start()
    (listed,) = cluster.cli("template", "list")
    assert "cannot be read" in listed["problem"] and not listed["on_disk"]
    delete = ("template", "delete", "web", "--host", "a")
    assert "last copy" in cluster.cli.error(*delete, expect=FAILED)
    assert cluster.cli("drain", "a", expect=FAILED)["unsaved_templates"] == ["web"]
    cluster.cli("host", "uncordon", "a")
    figures = (cluster, "/caravan/hosts/a/figures", "api.Host")
    wait_until(lambda: "unreadable" in record_at(*figures), "the host to say so")
    host.kill_agent(signal.SIGTERM)
    assert "last copy" in cluster.cli.error("host", "delete", "a", expect=FAILED)

    host.start()
    path.unlink(missing_ok=True)
    aside.rename(path)
    wait_until(lambda: any(each["held"] for each in host.show()["templates"]), "the template")
    assert_gives_image(cluster, image)


def test_one_whose_folder_cannot_be_listed_is_not_called_damaged(cluster, host):
    file = file_of(host)
    power_off(host)
    refuse = ("-P", file.parent, "-e", "trace=getdents64", "-e", "inject=getdents64:error=EIO")
    host.command[:0] = map(str, ("strace", "-Df", "-o", "/dev/null", *refuse))
    host.start()
    host.wait_for_log("in a listing of its folder")
    delete = ("template", "delete", "web", "--host", "a")
    assert "last copy" in cluster.cli.error(*delete, expect=FAILED)


def test_an_empty_mount_point_is_not_believed_after_a_restore(cluster, host):
    cluster.cli("template", "create", "old", "--host", "a", "--size", "1MiB")
    cluster.cli("template", "delete", "old", "--host", "a", "--force")
    snapshot = cluster.snapshot()
    power_off(host)
    file_of(host).rename(host.directory / "aside")
    cluster.restore(snapshot)
    host.start()
    cluster.await_recovery()
    assert cluster.cli("drain", "a", expect=FAILED)["unsaved_templates"] == ["web"]


def test_nor_if_a_template_of_that_name_was_deleted_before_the_disk_was_mounted(cluster, host):
    folder, bare = host.state_dir / "templates", host.directory / "bare"
    cluster.cli("template", "delete", "web", "--host", "a", "--force")
    power_off(host)
    folder.rename(bare)
    host.start()
    cluster.cli("template", "create", "web", "--host", "a", "--size", "1MiB")
    snapshot = cluster.snapshot()
    power_off(host)
    folder.rename(host.directory / "disk")
    bare.rename(folder)
    cluster.restore(snapshot)
    host.start()
    cluster.await_recovery()
    assert cluster.cli("drain", "a", expect=FAILED)["unsaved_templates"] == ["web"]


def test_a_restore_brings_back_none_of_many_templates_that_were_deleted(cluster, host):
    names = [f"{'nightly' * 8}-{night}" for night in range(50)]  # Over 4 KiB of attributes.
    for name in names:
        cluster.cli("template", "create", name, "--host", "a", "--size", "64KiB")
    snapshot = cluster.snapshot()
    cluster.cli("template", "prune", "--force")
    cluster.restore(snapshot)
    cluster.await_recovery()
    wait_until(lambda: not cluster.cli("template", "list"), "the host to report its deletions")
    assert cluster.cli("drain", "a")["source_empty"]


def test_a_wiped_hosts_drain_says_how_to_give_up_what_may_be_a_last_copy(cluster, host):
    power_off(host)
    file_of(host).unlink()
    host.start()
    said = cluster.cli.run("drain", "a", expect=FAILED).stdout.decode()
    assert "`caravan template delete NAME --host a --force`" in said
    cluster.cli("template", "delete", "web", "--host", "a", "--force")
    assert cluster.cli("drain", "a")["source_empty"]


@pytest.mark.parametrize("last", [False, True])
def test_pruning_drops_the_record_of_a_wiped_file(cluster, host, last):
    cluster.add_host("b")
    if not last:
        cluster.cli("template", "copy", "web", "--to", "b")
    power_off(host)
    file_of(host).unlink()
    host.start()
    cluster.cli("template", "prune")
    assert len(host.show()["templates"]) == (1 if last else 0)
    cluster.cli("template", "prune", "--force")
    assert cluster.cli("drain", "a")["source_empty"]
    cluster.cli("template", "create", "web", "--host", "b", "--size", "1MiB")
