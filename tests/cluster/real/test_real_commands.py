"""What the command line does with real guests: their console, their making, and what it shows."""

import hashlib
import os
import pty
import select
import signal
import subprocess
import termios

import pytest
from harness import FAILED, PAGE, REFUSED, wait_until
from harness.cli import ROOT

from .rig import RAM, READY, Scribes, boot_flags, shell


def test_a_script_uses_the_console_before_and_after_a_move(qemu):
    qemu.create("web", then="echo born-$((6 * 7))")
    assert "born-42" not in shell(qemu.cli, "web", "kept=$((6 * 9))")
    assert b"born-42" in qemu.cli.run("vm", "console", "web", "--history", "--quiet-for=0s").stdout
    qemu.cli("migrate", "web", "--to", "b")
    assert shell(qemu.cli, "web", "echo $kept")[-3:] == ["54", "", "DONE"]
    wait_until(lambda: "console" in {event["action"] for event in qemu.cli("events")}, "its event")


@pytest.mark.thorough
def test_more_keys_than_the_host_holds_all_arrive_even_at_a_paused_guest(qemu):
    qemu.create("web")
    text = "".join(f"{number:079}\n" for number in range(1000)).encode()
    shell(qemu.cli, "web", "stty -echo; echo; echo DONE; md5sum; echo; echo DONE; #")
    qemu.cli("vm", "pause", "web")
    with open(qemu.directory / "keys", "w+b") as keys:
        keys.write(text + b"\x04")
        keys.seek(0)
        command = qemu.cli.command("vm", "console", "web", "--until", "DONE")
        streams = {"stdin": keys, "stdout": subprocess.PIPE}
        with subprocess.Popen(command, env=qemu.cli.environment, **streams) as console:
            wait_until(lambda: os.lseek(keys.fileno(), 0, os.SEEK_CUR) > 0, "the first keys")
            qemu.cli("vm", "resume", "web")
            assert hashlib.md5(text).hexdigest() in console.stdout.read().decode()


@pytest.mark.thorough
def test_a_terminal_is_raw_until_the_escape_key(qemu):
    qemu.create("web")
    keyboard, terminal = pty.openpty()
    before = termios.tcgetattr(terminal)
    command = qemu.cli.command("vm", "console", "web")
    with subprocess.Popen(
        command, env=qemu.cli.environment, stdin=terminal, stdout=subprocess.PIPE
    ) as console:
        wait_until(lambda: not termios.tcgetattr(terminal)[3] & termios.ISIG, "raw mode")
        os.write(keyboard, b"echo $((6 * 7))\r")
        assert b"42\r\n" in console.stdout
        os.write(keyboard, b"\x1d")
    assert console.returncode == 0 and termios.tcgetattr(terminal) == before
    os.close(keyboard)
    os.close(terminal)


@pytest.mark.thorough
def test_a_migration_ends_the_console_and_refuses_another(qemu):
    qemu.create("web")
    command = qemu.cli.command("vm", "console", "web", "--history", "--until", "never")
    streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, env=qemu.cli.environment, **streams) as console:
        assert console.stdout.read(1)
        id = qemu.cli("migrate", "web", "--to", "b", "--bandwidth", "1mbit", "--detach")["id"]
        assert id in console.communicate()[1].decode() and console.returncode == FAILED
    assert id in qemu.cli.error("vm", "console", "web", expect=FAILED)


def test_a_simulated_vm_has_no_console(qemu):
    qemu.cli("template", "create", "small", "--host", "a", "--size", "1MiB")
    qemu.cli("vm", "create", "fake", "--host", "a", "--template", "small")
    assert "no console" in qemu.cli.error("vm", "console", "fake")
    assert "needs a template" in qemu.cli.error("vm", "clone", "fake", "new", "--init", "true")


@pytest.mark.thorough
def test_the_very_next_random_bytes_of_clones_differ(qemu):
    """Linux reseeds by itself once its seed is half as old as it is, so the parent's is renewed."""
    draw = "echo drew $(head -c 16 /dev/urandom | md5sum)"
    qemu.create("parent")
    shell(qemu.cli, "parent", "sleep 8; head -c 1 /dev/urandom >/dev/null")
    qemu.cli("vm", "pause", "parent")
    names = ("parent", "first", "second")
    for name in names[1:]:
        qemu.cli("vm", "clone", "parent", name, "--init", f"{draw} >/tmp/drawn; echo {READY}")
    qemu.cli("vm", "resume", "parent")
    shell(qemu.cli, "parent", f"{draw} >/tmp/drawn")
    printed = (line for name in names for line in shell(qemu.cli, name, "cat /tmp/drawn"))
    assert len({line for line in printed if line.startswith("drew ")}) == len(names)


@pytest.mark.thorough
def test_a_guest_shows_its_own_ip_and_its_ram(qemu):
    made = qemu.create("web")
    assert (made["address"], made["pages"]) == (f"{qemu.ip['web']}:0", RAM // PAGE)
    assert len(qemu.cli.run("vm", "dump", "web").stdout) == RAM
    assert len(qemu.cli.run("vm", "pagemap", "web").stdout) == RAM // PAGE * 8
    qemu.cli("migrate", "web", "--to", "b")
    wait_until(lambda: qemu.vms()["web"]["address"] == made["address"], "its address")

    qemu.ip["web"] = "10.231.7.7"
    shell(qemu.cli, "web", "ip addr flush eth0; ip addr add 10.231.7.7/16 dev eth0")
    assert qemu.ask("web", "PING") == b"PONG"
    assert " 10.231.7.7 " in qemu.cli.run("vm", "list").stdout.decode()
    bare = qemu.cli("vm", "create", "bare", "--host", "a", "--template", "linux")
    assert bare["address"] == "0.0.0.0:0"


def test_what_cannot_be_made_is_refused_with_the_reason(qemu):
    qemu.create("web")
    create = ("vm", "create", "new", "--host", "a", "--template", "linux")
    for command in (create, ("vm", "clone", "web", "new")):
        for flag in ("--writes-per-s=5", "--seed=1"):
            assert "for simulated VMs" in qemu.cli.error(*command, flag)
    shell(qemu.cli, "web", "ip() { :; }")
    assert "it needs `ip`" in qemu.cli.error("vm", "clone", "web", "new", expect=FAILED)
    assert list(qemu.vms()) == ["web"]
    qemu.assert_no_leaks()


@pytest.mark.thorough
def test_a_clone_does_not_keep_its_parents_address(qemu):
    qemu.create("web")
    with Scribes(qemu, ["web"]) as scribes:
        assert qemu.cli("vm", "clone", "web", "bare")["address"] == "0.0.0.0:0"
        assert qemu.ip["web"] not in " ".join(shell(qemu.cli, "bare", "ip addr"))
        scribes.wait_for_answers()
        init = f"ip addr add 10.231.7.7/16 dev eth0; echo {READY}"
        assert qemu.cli("vm", "clone", "web", "own", "--init", init)["address"] == "10.231.7.7:0"


@pytest.mark.thorough
def test_a_vm_whose_command_is_interrupted_is_not_made_and_holds_up_no_drain(qemu):
    creation = ("vm", "create", "mute", "--host", "a", "--template", "linux", "--init", "true")
    with qemu.cli.daemon(qemu.directory / "create", *creation) as command:
        wait_until(qemu.hosts["a"].followers, "its process")
        command.interrupt()
    wait_until(lambda: qemu.hosts["a"].copies() == 0, "the host to drop it")
    qemu.create("mute")
    assert qemu.cli("drain", "a", "--to", "b")["state"] == "committed"
    qemu.assert_no_leaks()


@pytest.mark.thorough
def test_a_frozen_guest_is_named_as_the_reason_why_it_cannot_be_read(qemu):
    os.kill(qemu.create("web")["pid"], signal.SIGSTOP)
    assert "VM web does not stop" in qemu.cli.error("vm", "dump", "web", expect=FAILED)


def test_a_dry_run_is_refused_by_a_host_that_could_not_run_the_guest(qemu):
    qemu.create("web")
    qemu.network.nodes["b"].run("ip link delete bridge0")
    for flags in (["--dry-run"], []):
        refusal = qemu.cli("migrate", "web", "--to", "b", *flags, expect=REFUSED)
        assert "no bridge named bridge0" in refusal["reason"]


@pytest.mark.thorough
def test_a_guest_does_not_move_to_a_host_where_it_would_have_no_network(bridged, qemu_image):
    bridged.add_host("a")
    bridged.add_host("b", flags=())
    bridged.add_template(qemu_image)
    bridged.create("web")
    assert "no --bridge" in bridged.cli("migrate", "web", "--to", "b", expect=REFUSED)["reason"]


def test_what_makes_no_sense_is_refused(qemu):
    create = ("template", "create", "new", "--host", "a", "--qemu", "--size", RAM)
    assert "needs --kernel" in qemu.cli.error(*create)
    assert "--cpu takes" in qemu.cli.error(*create, *boot_flags(), "--cpu", "host")
    assert "Nonesuch" in qemu.cli.error(*create, *boot_flags(), "--cpu", "Nonesuch", expect=FAILED)
    lacking = qemu.cli.error(*create, *boot_flags(), "--cpu", "Skylake-Server", expect=FAILED)
    assert " avx512f " in lacking and "--cpu" in lacking and "warning" not in lacking
    assert "Kernel panic" in qemu.cli.error(
        *create, *boot_flags("panic=0 rdinit=/none"), expect=FAILED
    )
    assert "not 4100 KiB" in qemu.cli.error(*create[:-1], "4100KiB", *boot_flags())


def test_the_demo_of_real_guests(qemu_image):
    demo = subprocess.run([ROOT / "scripts/demo-qemu"], capture_output=True, text=True)
    assert demo.returncode == 0, demo.stderr
    assert "Committed: 6 VMs" in demo.stdout and "without a gap" in demo.stdout


@pytest.mark.thorough
def test_a_boot_ends_with_its_command(qemu):
    def children(pid):
        found = subprocess.run(["pgrep", "--parent", str(pid)], capture_output=True)
        return [int(child) for child in found.stdout.split()]

    flags = [flag.replace(READY, "never") for flag in boot_flags()]
    words = ("template", "create", "new", "--host", "a", "--qemu", "--size", RAM, *flags)
    with subprocess.Popen(qemu.cli.command(*words), env=qemu.cli.environment) as command:
        (keeper,) = wait_until(lambda: children(command.pid), "the keeper")
        (emulator,) = wait_until(lambda: children(keeper), "QEMU")
        ended = os.pidfd_open(emulator)
        command.terminate()
    wait_until(lambda: select.select([ended], [], [], 0)[0], "QEMU to end")
    os.close(ended)
