"""Help, completion, and the files that stand in for flags."""

import os
import pty
import re
import ssl
import subprocess

import pytest
from harness import BAD_INPUT, FAILED, PATH, ROOT, Cli
from harness.documents import assert_understood, command_tree


def test_every_commands_help_has_examples_that_it_understands():
    commands = list(command_tree())
    assert "caravan migration cancel" in commands
    for command in commands:
        help = Cli()(*command.split()[1:], "--help")["help"].replace("\\\n", "")
        examples = re.findall(r"^  (.*caravan .*)", help.partition("Examples:")[2], re.M)
        assert any(command in example for example in examples), command
        for example in examples:
            assert_understood(example)


def test_a_command_without_its_group_is_pointed_to():
    assert "`caravan host cordon`" in Cli().error("cordon", "h1", expect=BAD_INPUT)


@pytest.mark.parametrize("command", ["", "drain", "vm", "vm create"])
def test_help_is_a_command_too(command):
    assert Cli()("help", *command.split()) == Cli()(*command.split(), "--help")


@pytest.mark.parametrize(
    "line, meant",
    [
        ("drian h1", "drain"),
        ("hosts list", "host"),
        ("vm lsit", "list"),
        ("help vm craete", "create"),
        ("drain h1 --bandwith=1mbit", "--bandwidth"),
        ("drain h1 --dry", "--dry-run"),
        ("template create web --host h1 --szie 1MiB", "--size"),
        ("vm xylophone", None),
    ],
)
def test_a_typo_gets_a_suggestion(line, meant):
    suggested = re.findall(r"did you mean '(.*)'", Cli().error(*line.split()))
    assert suggested == ([meant] if meant else [])


def test_a_typo_in_a_name_gets_a_suggestion(cluster):
    cluster.add_host("oslo-1")
    cluster.cli("template", "create", "web", "--host", "oslo-1", "--size", "1MiB")
    create = ("vm", "create", "shop", "--host", "oslo-1", "--template")
    assert "did you mean 'web'" in cluster.cli.error(*create, "wbe")
    cluster.cli(*create, "web")
    assert "did you mean 'shop'" in cluster.cli.error("vm", "pause", "shop", "shpo")
    assert "did you mean 'oslo-1'" in cluster.cli.error("drain", "olso-1")


def test_output_that_cannot_be_written_is_a_failure_that_is_explained():
    cli = Cli(prefix=("sh", "-c", 'exec "$@" >/dev/full', "sh"))
    assert "No space left" in cli.error("--version", expect=FAILED)


def press_tab(lines, environment, folder):
    """What each line becomes in an interactive bash."""
    keys = f"source {ROOT}/packaging/caravan.bash\n"
    keys += "".join(f"{line}\t\x01echo >>lines \n" for line in lines) + "exit\n"  # Ctrl-A is Home.
    keyboard, terminal = pty.openpty()
    os.write(keyboard, keys.encode())
    environment = environment | {"PATH": PATH, "HOME": str(folder)}
    shell = ["bash", "--norc", "-i"]
    subprocess.run(shell, stdin=terminal, env=environment, cwd=folder, start_new_session=True)
    os.close(keyboard)
    os.close(terminal)
    return (folder / "lines").read_text().splitlines()


def test_bash_completes_commands_flags_choices_files_and_names(cluster, tmp_path):
    cluster.add_hosts("alpha", "beta")
    cluster.cli("template", "create", "web", "--host", "alpha", "--size", "1MiB")
    cluster.cli("vm", "create", "web-0", "--host", "alpha", "--template", "web")
    id = cluster.cli("drain", "alpha")["id"]
    (tmp_path / "plan.toml").touch()
    caravan = f"caravan --certs {cluster.certs} --etcd={cluster.etcd.url}"
    endings = {
        "caravan dr": "ain",
        "caravan -o json vm pau": "se",
        "caravan template create web --si": "ze",
        "caravan drain alpha --dry-run --mode r": "elay",
        "caravan drain alpha --commit=e": "ach",
        "caravan scenario apply pl": "an.toml",
        "caravan drain al": "",  # It has no cluster to ask.
        f"{caravan} drain --dry-run al": "pha",
        f"{caravan} drain alpha --to b": "eta",
        f"{caravan} drain alpha --except db-0,w": "eb-0",
        f"{caravan} vm pause db-0 w": "eb-0",
        f"{caravan} migration show ": id,
    }
    environment = Cli(CARAVAN_HOME=tmp_path).environment
    assert press_tab(endings, environment, tmp_path) == ["".join(pair) for pair in endings.items()]


def test_an_agents_flags_win_over_its_file(cluster, tmp_path):
    config = tmp_path / "agent.toml"
    config.write_text('memory = "1GiB"\netcd = "http://127.0.0.1:1"\nlabel.site = "oslo"\n')
    host = cluster.add_host("a", "16MiB", flags=("--config", config)).show()
    assert (host["memory_cap_bytes"], host["labels"]) == (16 << 20, {"site": "oslo"})


def test_an_agents_file_is_read_as_people_write_it(cluster, tmp_path):
    config = tmp_path / "agent.toml"
    lines = [f'etcd = ["{cluster.etcd.url}"]', 'label.name = "old"', "label.rack = 7"]
    config.write_text("\ufeff" + "\r\n".join(lines))
    host = cluster.add_host("a", "16MB", flags=("--config", config)).show()
    assert (host["memory_cap_bytes"], host["labels"]) == (16 << 20, {"name": "old", "rack": "7"})
    assert cluster.cli("host", "list", "--etcd", f"{cluster.etcd.url}, {cluster.etcd.url}")


def test_certificates_are_issued_for_several_at_once(tmp_path):
    certs, cli = tmp_path / "certs", Cli()
    cli("certs", "init", certs)
    assert len(cli("certs", "issue", certs, "--host", "a", "b")["files"]) == 4
    cli("certs", "issue", "--host", "c", "d", certs, "--viewer", "e", "f")
    hosts = [each["name"] for each in cli("certs", "list", certs) if each["role"] == "host"]
    assert hosts == ["a", "b", "c", "d"] and (certs / "viewer-f").is_dir()

    long_name = ".".join(["member"] * 20)
    cli("certs", "issue", certs, "--etcd-address", f"2001:db8::1, {long_name}")
    assert long_name.encode() in ssl.PEM_cert_to_DER_cert((certs / "etcd.crt").read_text())


def test_a_setting_is_not_taken_for_a_label(tmp_path):
    config = tmp_path / "agent.toml"
    config.write_text('[label]\nsite = "oslo"\nhttp = "127.0.0.1:7480"\n')
    assert "'http' is a setting" in Cli().error("agent", "--config", config)


@pytest.mark.parametrize(
    "line, complaint",
    [
        ('state-dir = "x"', "'state-dir' is not a key"),
        ('memory = "5000"', "try 8KiB"),
        ("memory = 4096", "a string in quotes"),
        ("label.rack = 7.10", "a string in quotes"),
        ('insecure = "yes"', "true or false"),
        ('state_dir = ""', "state_dir is empty"),
        ('etcd = ""', "etcd is empty"),
        ("listen = ", "expected value"),
    ],
)
def test_a_mistake_in_an_agents_file_is_named_with_its_line(tmp_path, line, complaint):
    config = tmp_path / "agent.toml"
    config.write_text(f'name = "a"\n{line}\n')
    error = Cli().error("agent", "--config", config)
    assert f"{config}: line 2" in error and complaint in error
