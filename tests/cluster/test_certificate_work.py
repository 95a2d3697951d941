"""No step of the work on certificates leaves its owner outside."""

import itertools
import re
import shutil
import signal
import subprocess

import pytest
from harness import FAILED, Cli, output_of, wait_until
from harness.certificates import age
from harness.intruder import put
from test_certificates import add_host, expiry_s
from test_every_call import NO_ETCD


def with_fault(call, fault, number, *words):
    """Runs a command whose system call of that number goes wrong, and gives its exit code."""
    inject = f"inject={call}:{fault}:when={number}"
    cli = Cli(prefix=("strace", "-o", "/dev/null", "-e", f"trace={call}", "-e", inject))
    return subprocess.run(cli.command(*words), env=cli.environment, capture_output=True).returncode


def public_keys(certs):
    return {
        output_of("openssl", "x509", "-noout", "-pubkey", "-in", certs / "operator.crt"),
        output_of("openssl", "pkey", "-pubout", "-in", certs / "operator.key"),
    }


@pytest.mark.parametrize("fault", ["error=ENOSPC", "signal=KILL"])
def test_an_issue_that_ends_at_any_step_leaves_a_pair_that_works(cluster, fault):
    certs = shutil.copytree(cluster.certs, cluster.directory / "copy")
    for step in itertools.count(1):
        failed = with_fault("fsync", fault, step, "certs", "issue", certs, "--operator", "operator")
        cluster.cli("host", "list", "--certs", certs)
        if not failed or fault.startswith("error"):
            assert len(public_keys(certs)) == 1
        if not failed:
            break
    assert step > 4 and not list(certs.glob("*.next"))


def test_an_init_that_fails_can_be_repeated(tmp_path):
    for step in itertools.count(1):
        certs = tmp_path / str(step)
        if not with_fault("/^rename", "error=ENOSPC", step, "certs", "init", certs):
            break
        Cli()("certs", "init", certs)
    assert step > 4


def test_each_new_folder_is_synced_in_its_parent(tmp_path):
    certs, trace = tmp_path.resolve() / "deep/certs", tmp_path / "trace"
    Cli(prefix=("strace", "-y", "-e", "trace=fsync,/^mkdir", "-o", trace))("certs", "init", certs)
    calls = trace.read_text()
    made = list(re.finditer(r'^mkdir.*"(.*)/[^/\n]*".* = 0$', calls, re.MULTILINE))
    assert len(made) == 4
    for folder in made:
        assert f"<{folder[1]}>" in calls[folder.end() :]


def test_an_agent_passes_over_a_renewal_from_a_fast_clock_and_a_right_one_replaces_it(cluster):
    a = add_host(cluster, "a")
    before = expiry_s(a)
    age(cluster, "host-a", days_left=500, days_old=-1)
    put(cluster, "/caravan/certs/hosts/a", (cluster.certs / "host-a.crt").read_bytes())
    a.kill_agent()
    a.start()  # It has heard the registry before it answers.
    assert expiry_s(a) == before

    cluster.cli("certs", "renew", "--host", "a", "--valid-for", "400d", *NO_ETCD, expect=None)
    cluster.cli("certs", "publish")
    wait_until(lambda: expiry_s(a) > before, "the right renewal")
    assert a.show()["state"] == "ready"


def test_an_agent_hears_of_a_members_renewal_on_the_connection_that_it_has(cluster):
    a = add_host(cluster, "a")
    (renewed,) = cluster.cli("certs", "renew", "--etcd-members", "--valid-for", "400d")["renewed"]
    wait_until(lambda: expiry_s(a, "etcd") * 1000 == renewed["expires_unix_ms"], "the new date")


def test_an_earlier_keys_renewal_from_a_fast_clock_keeps_no_other_out(cluster):
    cluster.cli("certs", "issue", cluster.certs, "--host", "a")
    age(cluster, "host-a", days_left=500, days_old=0.5)  # It is valid from a day before its issue.
    put(cluster, "/caravan/certs/hosts/a", (cluster.certs / "host-a.crt").read_bytes())
    add_host(cluster, "a")
    renewal = cluster.cli("certs", "renew", "--host", "a", "--valid-for", "400d")
    assert renewal["confirmed_hosts"] == ["a"]


def test_no_renewal_is_promised_to_a_host_that_went_down_with_another_key(cluster):
    hosts = [add_host(cluster, name, "--valid-for", "100d") for name in "ab"]
    for host in hosts:
        host.kill_agent(signal.SIGTERM)
    cluster.cli("certs", "issue", cluster.certs, "--host", "a")
    renewal = cluster.cli("certs", "renew", expect=FAILED)
    assert (renewal["unconfirmed_hosts"], renewal["unreachable_hosts"]) == (["a"], ["b"])


def test_a_renewal_fits_the_members_that_were_there_before_an_address_was_added(tmp_path):
    certs, cli = tmp_path / "certs", Cli()
    cli("certs", "init", certs)
    cli("certs", "issue", certs, "--etcd-address", "192.0.2.1")
    theirs = output_of("openssl", "pkey", "-pubout", "-in", certs / "etcd.key")
    cli("certs", "issue", certs, "--etcd-address", "192.0.2.1,192.0.2.2")
    cli("certs", "renew", certs, "--etcd-members")
    renewed = output_of("openssl", "x509", "-noout", "-pubkey", "-text", "-in", certs / "etcd.crt")
    assert theirs in renewed and "192.0.2.2" in renewed
