"""`template copy --selector` gives a template to many hosts, and says which it could not."""

import re

import pytest
from harness import FAILED
from test_template_copies import create, holders, image  # noqa

# flake8: noqa: F811 (the fixture is imported)

pytestmark = pytest.mark.sanitize

ROLL_OUT = ("template", "copy", "web", "--selector", "tier=edge")


def add_edge_host(cluster, name, **options):
    labels = ("--label", "tier=edge", "--label", f"site={name[:-1]}")
    return cluster.add_host(name, flags=labels, **options)


def test_the_bytes_enter_each_site_once(cluster, image):
    names = ["oslo1", "oslo2", "oslo3", "rome1", "rome2"]
    hosts = [add_edge_host(cluster, name) for name in names]
    assert [each["host"] for each in cluster.cli(*ROLL_OUT)] == names
    assert holders(cluster) == ["a", *names]
    logs = {host.name: host.wait_for_log("fetched from") for host in hosts}
    sources = {name: re.search(r"fetched from (\w+)", log)[1] for name, log in logs.items()}
    assert [name for name in names if sources[name][:-1] != name[:-1]] == ["oslo1", "rome1"]


def test_hosts_that_fail_are_named_and_the_others_keep_their_copies(cluster, image):
    down = add_edge_host(cluster, "oslo1")
    add_edge_host(cluster, "oslo2", memory="1MiB")
    add_edge_host(cluster, "oslo3")
    down.kill()
    report = cluster.cli(*ROLL_OUT, "--max-parallel", 1, expect=FAILED)
    assert [each["held"] for each in report] == [False, False, True]
    assert "oslo1" in report[0]["problem"] and "too full" in report[1]["problem"]
    assert holders(cluster) == ["a", "oslo3"]

    down.start()
    assert "2 of 3 hosts" in cluster.cli.run(*ROLL_OUT, expect=FAILED).stderr
    assert holders(cluster) == ["a", "oslo1", "oslo3"]


def test_a_selector_that_matches_no_host_is_an_error(cluster, image):
    assert "no host matches" in cluster.cli.error(*ROLL_OUT)


def test_vms_are_listed_by_template_with_their_clones_wherever_they_are(cluster, image):
    cluster.cli("template", "create", "db", "--host", "a", "--size", "1MiB")
    cluster.cli(*create("db-0", "a", "db"))
    cluster.cli(*create("web-0", "a"))
    cluster.cli("vm", "clone", "web-0", "web-1")
    cluster.cli("migrate", "web-1", "--to", "b")

    def listed(*words):
        return [
            (vm["name"], vm["template"]) for vm in cluster.cli("vm", "list", "--template", *words)
        ]

    assert listed("web") == [("web-0", "web"), ("web-1", "web")]
    assert listed("web", "--limit", 1) == [("web-0", "web")]
    assert listed("none") == []
