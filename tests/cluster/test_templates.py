"""Templates outlive a reboot, and the fleet's last copy of one is guarded."""

import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BAD_INPUT, DONE, FAILED, MIB, PAGE, wait_until

pytestmark = pytest.mark.sanitize


@pytest.fixture
def image(tmp_path):
    """4 MiB, of which the first and third are noise and the others zeros."""
    path = tmp_path / "image"
    path.write_bytes(b"".join(random.Random(i).randbytes(MIB) + bytes(MIB) for i in range(2)))
    return path


@pytest.fixture
def host(cluster, image):
    """It holds the image as `web`."""
    host = cluster.add_host("a")
    cluster.cli("template", "create", "web", "--host", "a", "--from", image)
    return host


def files_of(host):
    return sorted((host.state_dir / "templates").iterdir())


def file_of(host, template="web"):
    """That of its one tagged copy."""
    (file,) = (host.state_dir / "templates").glob(f"{template}@" + "?" * 64)
    return file


def draft_of(file):
    """A file is written under this name first."""
    return file.with_name(file.name + "~draft")


def power_off(host):
    host.kill()
    wait_until(lambda: not host.running(), "its last thread to end, and free its port")


def reboot(host):
    power_off(host)
    host.start()


def generate(cluster, template, host, size="1MiB", *flags, expect=DONE):
    words = ("template", "create", template, "--host", host, "--size", size, *flags)
    return cluster.cli(*words, expect=expect)


def make_vm(cluster, name="web-0", host="a"):
    flags = ("--host", host, "--template", "web", "--private-fraction", 0, "--paused")
    cluster.cli("vm", "create", name, *flags)


def assert_gives_image(cluster, image, host="a"):
    name = f"fresh-{host}"
    make_vm(cluster, name, host)
    # A guest's first pages are its own.
    assert cluster.cli.run("vm", "dump", name).stdout[MIB // 2 :] == image.read_bytes()[MIB // 2 :]


def flip_bit(path, offset):
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1
    path.write_bytes(contents)


def test_templates_outlive_a_reboot_and_take_little_disk(cluster, host, image):
    generate(cluster, "generated", "a", "8MiB", "--zero-fraction", 0.3)
    generate(cluster, "deleted", "a")
    cluster.cli("template", "delete", "deleted", "--host", "a", "--force")
    before = cluster.inventory()
    draft_of(file_of(host)).write_text("as a crash leaves it")
    reboot(host)
    assert cluster.inventory() == before
    assert_gives_image(cluster, image)
    assert files_of(host) == [file_of(host, "generated"), file_of(host)]
    assert file_of(host).stat().st_blocks * 512 < 3 * MIB
    assert file_of(host, "generated").stat().st_size == PAGE
    cluster.assert_no_leaks()


def test_a_file_that_is_written_as_its_pages_come_is_kept_only_with_its_template(cluster, tmp_path):
    """These are large enough for that. Of uploads at once, each has a draft of its own."""
    a, b = cluster.add_hosts("a", "b")
    image, other = tmp_path / "image", tmp_path / "other"
    image.write_bytes(b"".join(random.Random(i).randbytes(MIB) + bytes(PAGE) for i in range(26)))
    other.write_bytes(image.read_bytes()[::-1])

    def create(path, expect):
        cluster.cli("template", "create", "web", "--host", "a", "--from", path, expect=expect)

    create(image, DONE)
    with ThreadPoolExecutor() as pool:
        list(pool.map(create, (other, image, other), (BAD_INPUT, DONE, BAD_INPUT)))
    cluster.cli("template", "copy", "web", "--to", "b")
    for host in (a, b):
        assert files_of(host) == [file_of(host)]
        assert file_of(host).read_bytes()[PAGE:] == image.read_bytes()


DAMAGES = {
    "a page": lambda path: flip_bit(path, MIB // 2),
    "a hole": lambda path: flip_bit(path, -1),
    "the label": lambda path: flip_bit(path, 1),
    "the length": lambda path: path.write_bytes(path.read_bytes()[:-PAGE]),
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_damaged_file_is_reported_and_never_used(cluster, host, image, damage):
    cluster.add_host("b")
    cluster.cli("template", "create", "web", "--host", "b", "--from", image)
    power_off(host)  # First, or its agent may mend the file from memory.
    DAMAGES[damage](file_of(host))
    host.start()
    (listed,) = host.show()["templates"]
    assert "damaged" in listed["problem"] and not listed["held"] and not listed["on_disk"]
    assert host.show()["frames_used"] == 0
    assert "last copy" in cluster.cli.error(
        "template", "delete", "web", "--host", "b", expect=FAILED
    )

    assert_gives_image(cluster, image)  # From b's copy, which mends the file too.
    cluster.cli("vm", "delete", "fresh-a")
    cluster.cli("template", "delete", "web", "--host", "b")
    reboot(host)
    assert_gives_image(cluster, image)


@pytest.mark.parametrize("loss", ["wiped", "damaged", "wiped under the agent"])
def test_a_file_is_written_again_from_memory(cluster, host, image, loss):
    make_vm(cluster)  # Its process keeps the host's memory in existence.
    restarts = loss != "wiped under the agent"
    if restarts:
        host.kill_agent()  # First, or it may mend the file and die before it has said so.
    if loss == "damaged":
        flip_bit(file_of(host), MIB // 2)
    else:  # In one step, since the agent writes there.
        shutil.rmtree(host.state_dir.rename(host.directory / "wiped"))
    if restarts:
        host.start()
    wait_until(lambda: "written again" in host.log(), "the file to be written")
    reboot(host)
    assert_gives_image(cluster, image)


@pytest.mark.parametrize("successor", ["a", "b"])
def test_an_old_folder_does_not_bring_back_a_name_that_means_other_bytes(cluster, host, successor):
    cluster.add_host("b")
    file = file_of(host)
    old = file.read_bytes()
    cluster.cli("template", "delete", "web", "--host", "a", "--force")
    generate(cluster, "web", successor)
    power_off(host)
    for newer in files_of(host):
        newer.unlink()
    file.write_bytes(old)
    for _ in range(2):
        reboot(host)
        (listed,) = host.show()["templates"]
        assert "other bytes" in listed["problem"] and not listed["held"]

    delete = ("template", "delete", "web", "--host", "a")
    assert "last copy" in cluster.cli.error(*delete, expect=FAILED)
    assert "--digest" in cluster.cli.error(*delete, "--force", expect=FAILED)
    assert len(files_of(host)) == 1
    cluster.cli(*delete, "--force", "--digest", listed["digest"])
    assert files_of(host) == []


def test_a_template_that_does_not_fit_waits_on_disk(cluster, host, image):
    cluster.add_host("b")
    memory = host.command.index("--memory") + 1
    host.command[memory] = "1MiB"
    reboot(host)
    (listed,) = host.show()["templates"]
    assert "room" in listed["problem"] and listed["on_disk"] and not listed["held"]
    assert "other bytes" in generate(cluster, "web", "b", expect=None)["error"]

    host.command[memory] = "4MiB"
    reboot(host)
    assert_gives_image(cluster, image)


def test_a_full_disk_fails_the_command_and_changes_nothing(cluster, image):
    folder = cluster.directory / "a" / "state" / "templates"
    folder.mkdir(parents=True)
    mount = f'mount -t tmpfs -o size=1m small {folder} && exec "$@"'
    cluster.add_host("a", prefix=("unshare", "--map-root-user", "--mount", "sh", "-c", mount, "-"))
    before = cluster.inventory()
    create = ("template", "create", "web", "--host", "a", "--from", image)
    assert "No space left" in cluster.cli.error(*create, expect=FAILED)
    assert cluster.inventory() == before
    generate(cluster, "web", "a")  # Neither the name nor the disk is left taken.


def test_of_deletes_at_once_one_is_refused_the_last_copy(cluster):
    names = [host.name for host in cluster.add_hosts("a", "b", "c")]

    def delete(host):
        return cluster.cli.run("template", "delete", "web", "--host", host, expect=None).returncode

    for _ in range(5):
        for name in names:
            generate(cluster, "web", name)
        with ThreadPoolExecutor() as pool:
            assert sorted(pool.map(delete, names)) == [DONE, DONE, FAILED]
        assert len(cluster.cli("template", "list")) == 1


def roll(cluster, service, *flags):
    """Rolls the fleet with a hook that waits for `service(host)`, and returns the last status."""
    hook = 'cd "%s/$1"; touch due; while test -e due; do sleep 0.02; done' % cluster.directory
    words = ("fleet", "roll", "--exec", hook, "--expect-restart", "--max-failures", 9, *flags)
    with cluster.cli.daemon(cluster.directory / "runner", *words) as runner:

        def over():
            for host in cluster.hosts.values():
                if (due := host.directory / "due").exists():
                    service(host)
                    due.unlink()
            return not runner.running()

        wait_until(over, "the roll to end")
    return cluster.cli("fleet", "status")


def test_vms_can_be_made_after_a_roll_that_reboots_every_host(cluster, host, image):
    cluster.add_host("b")
    cluster.cli("template", "create", "web", "--host", "b", "--from", image)
    make_vm(cluster)
    assert roll(cluster, reboot)["state"] == "done"
    for name in cluster.hosts:
        assert_gives_image(cluster, image, name)
    cluster.assert_no_leaks()


def test_a_roll_that_wipes_the_last_copy_says_so(cluster, host, image):
    cluster.add_host("b")
    cluster.cli("template", "create", "web", "--host", "b", "--from", image)

    def reinstall(host):
        power_off(host)
        shutil.rmtree(host.state_dir)
        host.start()

    status = roll(cluster, reinstall)
    assert status["state"] == "incomplete"
    reasons = {host["step"]: host["reason"] for host in status["hosts"]}
    assert "no longer holds these templates: web" in reasons["done"]
    assert "last copy of template web" in reasons["failed"]

    cluster.cli("fleet", "accept", *(h["name"] for h in status["hosts"] if h["step"] == "failed"))
    assert cluster.cli("fleet", "resume")["state"] == "done"


def test_a_roll_does_not_reboot_a_host_whose_template_is_not_on_disk(cluster, host):
    make_vm(cluster)
    cluster.add_host("b")
    host.kill_agent()
    folder = file_of(host).parent
    shutil.rmtree(folder)
    folder.touch()  # No folder can be made there.
    host.start()
    status = roll(cluster, reboot, "--retries", 0)
    assert status["state"] == "incomplete"
    assert "a reboot would lose it" in status["hosts"][0]["reason"]
    assert host.show()["templates"][0]["held"]


def test_a_listing_names_a_host_whose_templates_it_could_not_ask_for(cluster, host):
    host.freeze_agent()
    listed = cluster.cli.run("template", "list")
    assert "host a does not answer, so this list may lack its templates" in listed.stderr
    host.thaw()
    wait_until(lambda: not cluster.cli.run("template", "list").stderr, "a listing that is whole")
