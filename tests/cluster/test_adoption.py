"""A new agent accounts for every process that holds its host's memory, or else does not start."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import BIN, FAILED, GuestClient, free_address, wait_until
from harness.daemon import process_state

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it needs root, to act as other users")

NOBODY = 65534


def add_host(cluster, **options):
    host = cluster.add_host("a", **options)
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    return host


def creation(name):
    return ("vm", "create", name, "--host", "a", "--template", "t", "--writes-per-s", 0)


def create(cluster, name):
    """Makes a VM that has saved its own name."""
    vm = cluster.cli(*creation(name))
    assert GuestClient(vm["address"])("SET", 0, name)
    return vm


def assert_intact(cluster, *vms):
    """They are all of the host's VMs, and have their bytes after a move to another host."""
    assert {name: vm["pid"] for name, vm in cluster.vms().items()} == {
        vm["name"]: vm["pid"] for vm in vms
    }
    cluster.cli("host", "check", "a")
    cluster.add_host("b")
    cluster.cli("drain", "a", "--to", "b")
    for name, vm in cluster.vms().items():
        assert GuestClient(vm["address"])("GET", 0).rstrip(b"\0") == name.encode()


def restart(host):
    host.kill_agent()
    host.start()


def set_flag(host, flag, value):
    host.command[host.command.index(flag) + 1] = str(value)


def token_of(vm):
    return Path(f"/proc/{vm['pid']}/cmdline").read_text().split("\0")[2]


def waits_or_serves(host):
    """Starts an agent, and says whether it holds back."""
    said = len(host.log())
    host.begin_start()
    wait_until(
        lambda: not host.running() or any(s in host.log()[said:] for s in ("waiting", "listening")),
        "the agent to make up its mind",
    )
    return "listening on" not in host.log()[said:]


@contextlib.contextmanager
def process(*command, **options):
    with subprocess.Popen([str(word) for word in command], **options) as started:
        try:
            yield started
        finally:
            started.kill()


@pytest.mark.parametrize("residents", [[], ["old"]], ids=["first-vm", "later-vm"])
def test_a_process_that_was_half_started_is_waited_for(cluster, tmp_path, residents):
    a = add_host(cluster)
    hold, held, guest = tmp_path / "hold", tmp_path / "held", tmp_path / "caravan-guest"
    guest.write_text(
        f"#!/bin/sh\nwhile [ $3 = --vm -a -e {hold} ]; do echo $$ >>{held}; sleep 0.05; done\n"
        f'exec {BIN}/caravan-guest "$@"\n'
    )
    guest.chmod(0o755)
    a.command[0] = shutil.copy(a.command[0], tmp_path)
    restart(a)
    vms = [create(cluster, name) for name in residents]

    hold.touch()
    with process(*cluster.cli.command(*creation("new")), env=cluster.cli.environment):
        stray = int(wait_until(lambda: held.exists() and held.read_text().split(), "it")[0])
        a.kill_agent()
    assert waits_or_serves(a), "the agent overlooked a process that holds its memory"
    hold.unlink()
    a.wait_until_it_answers()
    wait_until(lambda: process_state(stray) in (None, "Z"), "the stray to be ended")
    vms.append(create(cluster, "new"))
    restart(a)
    assert_intact(cluster, *vms)
    os.unlink(a.command[0])


@needs_root
def test_a_vm_that_proc_does_not_show_is_not_taken_for_dead(cluster):
    a = add_host(cluster)
    vms = [create(cluster, name) for name in ("seen", "hidden")]
    a.kill_agent()
    usual = a.command
    hide = f'mount -t tmpfs none /proc/{vms[1]["pid"]} && exec "$@"'
    a.command = ["unshare", "--mount", "sh", "-c", hide, "sh", *usual]
    assert waits_or_serves(a), "the agent overlooked a process that holds its memory"
    assert "holds this host's memory" in a.log()
    a.kill_agent(signal.SIGTERM)
    a.command = usual
    a.start()
    assert_intact(cluster, *vms)


@needs_root
def test_nor_is_one_in_other_namespaces_of_users_and_processes(cluster):
    a = add_host(cluster)
    vm = create(cluster, "x")
    a.kill_agent()
    usual = a.command
    apart = ("--user", "--map-root-user", "--pid", "--fork", "--mount-proc", "--kill-child")
    if subprocess.run(["unshare", *apart, "true"]).returncode != 0:
        pytest.skip("it needs the right to make a user namespace")
    a.command = ["unshare", *apart, *usual]
    assert waits_or_serves(a), "the agent overlooked a process that holds its memory"
    assert "holds this host's memory" in a.log()
    (inner,) = a.children()
    a.kill_agent()
    wait_until(lambda: process_state(inner) in (None, "Z"), "the agent to end")
    a.command = usual
    a.start()
    assert_intact(cluster, vm)


@pytest.mark.parametrize("residents", [[], ["old"]], ids=["empty", "in-use"])
def test_an_agent_that_waits_for_its_turn_finds_the_vms_made_meanwhile(
    cluster, tmp_path, residents
):
    a = add_host(cluster)
    vms = [create(cluster, name) for name in residents]
    first = a.pid
    set_flag(a, "--listen", free_address())
    set_flag(a, "--state-dir", tmp_path / "second")
    a.begin_start()
    wait_until(
        lambda: "waiting" in a.log() or (tmp_path / "second").exists() or not a.running(),
        "the second agent to have looked",
    )
    vms.append(create(cluster, "new"))
    os.kill(first, signal.SIGTERM)
    wait_until(lambda: process_state(first) == "Z", "the first agent to end")
    wait_until(lambda: not a.running() or a.log().count("listening on") == 2, "the second")
    if not a.running():  # It need not wait for ever.
        a.start()
    assert_intact(cluster, *vms)


@contextlib.contextmanager
def lookalike(vm):
    """A frozen guest with copies of this one's arena and region, and no lock."""

    def reopen(number):
        return os.open(f"/proc/{vm['pid']}/fd/{number}", os.O_RDWR)

    def copy(number):
        original, file = reopen(number), os.memfd_create("copy")
        os.ftruncate(file, os.fstat(original).st_size)
        os.write(file, os.read(original, 1 << 20))
        os.close(original)
        return file

    files = [copy(number) for number in (3, 4, 5)]
    with pretender(token_of(vm), [*files, *os.pipe()]) as started:
        yield started


@contextlib.contextmanager
def pretender(token, files=(), users=None):
    """A process with a guest's name and command line. It takes these descriptors, from 3 on."""
    unread, full = os.pipe()
    os.write(full, bytes(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)))
    high = [fcntl.fcntl(file, fcntl.F_DUPFD_CLOEXEC, 100) for file in files]

    def prepare():
        for number, file in enumerate(high, 3):
            os.dup2(file, number)
        if users:
            os.setresuid(*users)

    command = ("/bin/echo", "--agent", token, "--vm")
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        os.symlink(command[0], f"{folder}/caravan-guest")
        options = {"cwd": folder, "executable": "./caravan-guest", "preexec_fn": prepare}
        with process(*command, stdout=full, close_fds=False, **options) as started:
            command_line = Path(f"/proc/{started.pid}/cmdline")
            wait_until(lambda: command_line.read_text().count("\0") == 4, "it")
            yield started
    for file in (unread, full, *files, *high):
        os.close(file)


def test_vms_of_two_arenas_are_not_adopted_into_one(cluster):
    a = add_host(cluster)
    with lookalike(create(cluster, "other")):
        cluster.cli("vm", "delete", "other")
        vm = create(cluster, "x")
        a.kill_agent()
        assert waits_or_serves(a) and "different arenas" in a.log()
        wait_until(lambda: not a.running(), "the agent to end")
    a.start()
    assert_intact(cluster, vm)


def test_a_store_file_stays_locked_through_an_adoption(cluster, tmp_path):
    store = ("--store-file", tmp_path / "frames")
    a = add_host(cluster, flags=store)
    create(cluster, "old")
    restart(a)
    vm = create(cluster, "new")
    cluster.cli("vm", "delete", "old")
    a.kill_agent()
    cluster.cli("certs", "issue", cluster.certs, "--host", "c")
    flags = ("--memory", "256MiB", "--listen", free_address(), "--state-dir", tmp_path / "c")
    with cluster.cli.daemon(tmp_path / "c", "agent", "--name", "c", *flags, *store) as other:
        wait_until(lambda: not other.running() or "listening on" in other.log(), "the other agent")
        assert other.exit_code() == FAILED and "cannot lock" in other.log()
    a.start()
    assert_intact(cluster, vm)


def test_vms_are_found_when_both_copies_of_the_token_are_lost(cluster):
    a = add_host(cluster)
    vm = create(cluster, "x")
    a.kill_agent()
    shutil.rmtree(a.state_dir)
    cluster.etcd.close()
    cluster.etcd.start()
    a.start()
    assert_intact(cluster, vm)


@pytest.mark.parametrize("lost", ["file", "folder"])
def test_so_are_those_of_a_host_whose_token_cannot_be_worked_out(cluster, lost):
    """The token of a folder that has since been moved stands in for a random one."""
    a = add_host(cluster)
    vm = create(cluster, "x")
    a.kill_agent()
    a.state_dir = a.state_dir.rename(a.state_dir.with_name("moved"))
    set_flag(a, "--state-dir", a.state_dir)
    (a.state_dir / "a.token").unlink() if lost == "file" else shutil.rmtree(a.state_dir)
    cluster.etcd.close()
    cluster.etcd.start()
    a.start()
    assert_intact(cluster, vm)


@needs_root
def test_an_agent_does_not_start_beside_the_vms_of_the_hosts_usual_user(cluster):
    a = add_host(cluster)
    token = token_of(create(cluster, "x"))
    a.kill()
    os.chown(a.state_dir, NOBODY, NOBODY)
    with pretender(token, users=(NOBODY,) * 3):
        assert waits_or_serves(a) and f"it is of user {NOBODY}" in a.log()
        wait_until(lambda: not a.running(), "the agent to end")
    a.start()


@needs_root
@pytest.mark.parametrize("real_user", [NOBODY, 0], ids=["set-user-id", "made-root"])
def test_a_local_user_cannot_pass_a_process_off_as_a_vm(cluster, real_user):
    a = add_host(cluster)
    vm = create(cluster, "x")
    files = [os.memfd_create("planted") for _ in range(3)]
    for file in files:
        os.fchown(file, NOBODY, NOBODY)
    with pretender(token_of(vm), files, users=(real_user, 0, 0)):
        restart(a)
    assert_intact(cluster, vm)


@needs_root
def test_an_agent_does_not_wait_for_the_command_line_of_another_program(cluster, tmp_path):
    """For this agent alone, a pipe that nobody writes to stands in for a process that is stuck."""
    a = add_host(cluster)
    vm = create(cluster, "x")
    os.mkfifo(tmp_path / "stuck")
    with process("sleep", 600) as other:
        cover = f'mount --bind {tmp_path}/stuck /proc/{other.pid}/cmdline && exec "$@"'
        a.command = ["unshare", "--mount", "sh", "-c", cover, "sh", *a.command]
        restart(a)
    assert_intact(cluster, vm)


def test_a_vm_is_found_though_a_wrapper_has_run_it_under_another_name(cluster, tmp_path):
    a = add_host(cluster)
    (tmp_path / "other").symlink_to(f"{BIN}/caravan-guest")
    (tmp_path / "caravan-guest").write_text(f'#!/bin/sh\nexec {tmp_path}/other "$@"\n')
    (tmp_path / "caravan-guest").chmod(0o755)
    usual, a.command[0] = a.command[0], shutil.copy(a.command[0], tmp_path)
    restart(a)
    vm = create(cluster, "x")
    assert Path(f"/proc/{vm['pid']}/comm").read_text() == "other\n"
    a.command[0] = usual
    restart(a)
    assert_intact(cluster, vm)
