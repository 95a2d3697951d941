"""The commands that bring a cluster of their own: `up`, `bench` and the demo."""

import os
import re
import shutil
import subprocess
import tempfile
import tomllib
from pathlib import Path

import pytest
from harness import BAD_INPUT, BIN, ROOT, SCENARIOS, Cli, fetch

NOBODY = 65534
COW_FRACTION = 0.05  # A scenario's default.
ENDINGS = {
    "commit": {"committed"},
    "refuse": {"refused"},
    "either": {"committed", "refused", "aborted"},
}


@pytest.fixture
def ordinary():
    """The command line of a user without privileges, and a folder with its copy of the project."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        for program in ("caravan", "caravan-guest"):
            shutil.copy(BIN / program, folder)
        shutil.copytree(SCENARIOS, folder / "scenarios")
        prefix = ("setpriv", "--ambient-caps=-all")  # Which ./dev gives, in a user namespace.
        if os.geteuid() == 0:
            os.chown(folder, NOBODY, NOBODY)
            prefix = ("setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups")
        cli = Cli(prefix, folder / "caravan", CARAVAN_HOME=folder / "home", TMPDIR=folder)
        yield cli, folder
        cli("down")


def assert_as_expected(result, scenario, sent_whole=True):
    """A page that is sent as its difference from its template's takes less than its size."""
    assert result["verified"] and result["problems"] == []
    assert result["state"] in ENDINGS[tomllib.loads(scenario.read_text()).get("expect", "commit")]
    assert result["migration"]["shared_frames_resent"] == 0
    for host in ("source", "destination"):
        assert result[host]["peak_store_bytes"] <= result[host]["memory_cap_bytes"]
    if result["state"] == "committed":
        assert result["pages_checked"] >= result["migration"]["pages_verified"] > 0
        if sent_whole:
            assert result["wire_bytes"] >= result["footprint_bytes"] and result["over_floor"] > 0.95
        assert result["stall_ms"]["max"] > 0 and result["work_kept"]["min"] > 0


def with_room_to_grow(text):
    return re.sub(r'(\[destination]\nmemory = )".*"', r'\1"512GiB"', text)


def with_slower_growth(text):
    def slowed(guests):
        share = tomllib.loads(guests[0])["guests"][0].get("cow_fraction", COW_FRACTION)
        return re.sub(r"cow_fraction = .*\n", "", guests[0]) + f"cow_fraction = {share / 32:.9f}\n"

    return re.sub(r"\[\[guests]]\n(.+\n)+", slowed, text)


# These are for measuring, and too large to run in every way.
LARGE = ("collected", "counters", "crowd", "dense", "herd", "packed", "sandboxes", "touching")
USUAL = [path for path in sorted(SCENARIOS.glob("*.toml")) if path.stem not in LARGE]


@pytest.mark.hungry
@pytest.mark.parametrize("name", ["counters", "dense", "touching"])
@pytest.mark.parametrize("compress", ["off", "auto"])
def test_a_large_scenario_commits_at_a_small_scale(name, compress, tmp_path):
    (path := tmp_path / f"{name}.toml").write_text(
        with_room_to_grow((SCENARIOS / f"{name}.toml").read_text()).replace("512GiB", "1024GiB")
    )
    result = Cli()("bench", path, "--scale", "1/1024", "--compress", compress)
    assert_as_expected(result, path, sent_whole=compress == "off")


@pytest.mark.hungry
def test_guests_that_differ_little_from_their_template_move_in_a_part_of_their_bytes():
    result = Cli()("bench", SCENARIOS / "collected.toml", "--scale", "1/256")
    assert result["verified"] and result["problems"] == [] and result["state"] == "committed"
    assert result["wire_bytes"] < result["footprint_bytes"] * 0.75


@pytest.mark.hungry
@pytest.mark.parametrize("scenario", USUAL, ids=lambda path: path.stem)
def test_each_scenario_ends_as_it_expects(scenario, way, tmp_path):
    """A small scale shrinks the room to spare, but not the rate of growth. So a group that must
    commit would race the machine, and it moves twice: with all its growth, and within its cap.
    tests/outcomes holds groups to both at once, in simulated time."""
    # Any smaller, and that group has outgrown the destination before the drain begins.
    scale = "1/64" if scenario.stem == "outgrowing" else "1/256"
    text = scenario.read_text()
    variants = [text]
    if tomllib.loads(text).get("expect", "commit") == "commit":
        variants = [with_room_to_grow(text), with_slower_growth(text)]
        assert text not in variants
    for variant in variants:
        (path := tmp_path / scenario.name).write_text(variant)
        assert_as_expected(Cli()("bench", path, "--scale", scale, *way), path)


@pytest.mark.hungry
def test_an_ordinary_users_bench_is_paced_in_process_with_a_fresh_seed(ordinary):
    cli, folder = ordinary
    scenario = folder / "scenarios/lumenfield.toml"
    bench = ("bench", scenario, "--scale", "1/512")
    result = cli(*bench)
    assert_as_expected(result, scenario)
    assert result["link"]["shaped_by"] == "process"

    text = cli.run(*bench).stdout.decode()
    assert "paced in process" in text and "seed" in text and f"seed {result['seed']}\n" not in text


def test_the_customers_drain_does_not_fit_without_sharing():
    bench = ("bench", SCENARIOS / "lumenfield.toml", "--scale", "1/1024", "--seed", 5)
    result = Cli()(*bench, "--no-sharing")
    assert (result["state"], result["seed"]) == ("refused", 5)


def runs_from(folder, pid):
    """A busy machine soon gives the number to another program."""
    try:
        return Path(f"/proc/{pid}/exe").readlink().parent == folder.resolve()
    except OSError:
        return False


@pytest.mark.sanitize
def test_an_ordinary_user_brings_a_cluster_up_and_down(ordinary):
    cli, folder = ordinary
    up = cli("up", "--hosts", 2, "--memory", "64MiB")
    hosts, page = up["hosts"], up["page"].split("/")[2]
    assert page.startswith("127.0.0.1:") and '"h2"' in fetch(page, "/api/overview")[1]
    assert [(host["state"], host["memory_cap_bytes"]) for host in hosts] == [
        ("ready", 64 << 20)
    ] * 2
    assert "caravan down" in cli.error("up", expect=BAD_INPUT)
    cli("template", "create", "web", "--host", "h1", "--size", "4MiB")
    cli("vm", "create", "web-0", "--host", "h1", "--template", "web", "--writes-per-s", 50)
    assert cli("drain", "h1")["destination"] == "h2"
    processes = [entry["pid"] for entry in (*hosts, cli("vm", "show", "web-0"))]
    assert all(runs_from(folder, pid) for pid in processes)

    cli("down")
    assert not any(runs_from(folder, pid) for pid in processes)
    assert "caravan up" in cli.error("host", "list")
    assert fetch(page, "/")[0] is None


def test_the_demo():
    demo = subprocess.run([ROOT / "scripts/demo"], capture_output=True, text=True)
    assert demo.returncode == 0, demo.stderr
    assert "Refused" in demo.stdout and "Committed: 40 VMs" in demo.stdout
