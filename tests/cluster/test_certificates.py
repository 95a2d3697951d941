"""Lives, renewal, revocation and viewers, as docs/security.md has them.

etcd speaks TLS and has access control. Each holder has its own copy of its files, as on real hosts.
"""

import contextlib
import shutil
import ssl
import time

import grpc
import pytest
from harness import BAD_INPUT, FAILED, REFUSED, GuestClient, apply_herd, fetch, free_address
from harness import metrics, output_of, page_map, wait_until
from harness.certificates import DAY_S, age
from harness.intruder import API_CALLS, WireStream, api_channel, connect, data_address, etcdctl
from harness.registry import may_write

SHORT_LIFE_S = 20
VIEWERS_CALLS = {*"GetHost GetCensus CheckHost ListVms GetPageMap Survey WatchMigration".split()}


def issue(cluster, role, name, *flags):
    """Gives the folder in which it was made."""
    folder = cluster.cli("certs", "issue", cluster.certs, f"--{role}", name, *flags)["certs"]
    return folder


def hand_over(cluster, host):
    folder = cluster.directory / f"certs-of-{host}"
    folder.mkdir(exist_ok=True)
    for name in ("ca.crt", f"host-{host}.crt", f"host-{host}.key"):
        shutil.copy(cluster.certs / name, folder)
    return folder


def add_host(cluster, name, *life):
    """The host has `http` too."""
    issue(cluster, "host", name, *life)
    http = free_address()
    flags = ("--certs", hand_over(cluster, name), "--http", http)
    host = cluster.add_host(name, flags=flags, issue=False)
    host.http = http
    return host


def expiry_s(host, certificate="host"):
    return metrics(host.http)[
        f'certificate_expiry_timestamp_seconds{{certificate="{certificate}"}}'
    ]


def sleep_until(unix_s):
    time.sleep(max(0, unix_s - time.time()))


def restart_etcd(cluster):
    """Every connection to it then has a new handshake."""
    cluster.etcd.kill()
    cluster.etcd.start()


def states(cluster):
    return {each["name"]: each["state"] for each in cluster.cli("certs", "list")}


def refusal_of(channel, method="GetHost"):
    """Its details, or None if the caller was let in."""
    try:
        list(channel.unary_stream(f"/caravan.api.Agent/{method}")(b""))
    except grpc.RpcError as failure:
        assert failure.code() != grpc.StatusCode.UNAVAILABLE, failure
        return failure.details() if failure.code() == grpc.StatusCode.PERMISSION_DENIED else None


def test_each_role_has_its_life_and_the_agent_knows_them(cluster):
    a = add_host(cluster, "a")
    issue(cluster, "viewer", "noc")
    listed = {each["role"]: each["expires_unix_ms"] / 1000 for each in cluster.cli("certs", "list")}
    days = {role: round((end - time.time()) / DAY_S) for role, end in listed.items()}
    assert days == {"authority": 3650, "etcd": 365, "operator": 90, "viewer": 90, "host": 365}
    for role in ("host", "authority", "etcd"):
        assert expiry_s(a, role) == listed[role]
    assert a.show()["certificate_expires_unix_ms"] == listed["host"] * 1000
    assert cluster.cli.run("host", "list").stderr == ""


@pytest.mark.sanitize
def test_a_renewal_reaches_running_agents_and_outlives_them(cluster):
    a = add_host(cluster, "a", "--valid-for", f"{2 * SHORT_LIFE_S}s")
    b = add_host(cluster, "b", "--valid-for", f"{2 * SHORT_LIFE_S}s")
    first_end = expiry_s(b)
    pids = a.pid, b.pid
    renewal = cluster.cli("certs", "renew", "--valid-for", "200d")
    assert renewal["confirmed_hosts"] == ["a", "b"]
    assert round((expiry_s(a) - time.time()) / DAY_S) == 200
    apply_herd(cluster)

    sleep_until(first_end + 1)
    restart_etcd(cluster)
    wait_until(lambda: {h["state"] for h in cluster.cli("host", "list")} == {"ready"}, "the hosts")
    cluster.cli("drain", "a", "--to", "b")
    assert (a.show()["pid"], b.show()["pid"]) == pids
    assert round((expiry_s(a, "etcd") - time.time()) / DAY_S) == 200

    b.kill_agent()
    b.start()  # Its folder of certificates still has the one that has expired.
    assert cluster.placement() == {("b", "running")}


def test_a_renewal_outlives_the_state_folder(cluster):
    a = add_host(cluster, "a")
    cluster.cli("certs", "renew", "--host", "a", "--valid-for", "400d")
    wait_until(lambda: list(cluster.directory.glob("certs-of-a/renewed/*.crt")), "its copy")
    a.kill_agent()
    shutil.rmtree(a.state_dir)
    # etcd's copy is out of reach once the first certificate has expired.
    assert etcdctl(cluster, "operator", "del", "--prefix", "/caravan/certs/").returncode == 0
    a.start()
    assert round((expiry_s(a) - time.time()) / DAY_S) == 400


def test_publishing_puts_back_a_renewal_that_it_has_lost(cluster):
    a = add_host(cluster, "a")
    a.kill_agent()
    cluster.cli("certs", "renew", "--host", "a", "--valid-for", "400d", expect=None)
    assert etcdctl(cluster, "operator", "del", "--prefix", "/caravan/certs/").returncode == 0
    cluster.cli("certs", "publish")
    a.start()
    wait_until(lambda: round((expiry_s(a) - time.time()) / DAY_S) == 400, "the renewal")


def test_etcd_takes_its_renewal_without_a_restart(cluster):
    address = cluster.etcd.url.removeprefix("https://")
    cluster.cli("certs", "renew", "--etcd-members")
    renewal = ssl.PEM_cert_to_DER_cert((cluster.certs / "etcd.crt").read_text())

    def serves_it():
        with connect(address, cluster.certs / "operator") as connection:
            return connection.getpeercert(binary_form=True) == renewal

    wait_until(serves_it, "the member to look at its files")


def test_everybody_is_warned_of_a_certificate_that_is_due_until_it_is_renewed(cluster):
    issue(cluster, "host", "a")
    for identity in ("host-a", "operator"):
        age(cluster, identity, days_left=29)
    a = cluster.add_host("a", flags=("--certs", hand_over(cluster, "a")), issue=False)
    of_host, own = (
        f"the certificate of {who} expires" for who in ("host 'a'", "operator 'operator'")
    )
    said = cluster.cli.run("host", "list").stderr
    assert of_host in said and own in said
    a.wait_for_log(of_host)
    wait_until(lambda: of_host in str([e["what"] for e in cluster.cli("events")]), "its event")
    assert states(cluster)["a"] == states(cluster)["operator"] == "due"

    cluster.cli("certs", "renew")
    assert cluster.cli.run("host", "list").stderr == ""


def test_an_agent_says_that_its_certificate_has_expired_and_takes_new_files(cluster):
    a = add_host(cluster, "a", "--valid-for", f"{SHORT_LIFE_S}s")
    cluster.cli("template", "create", "web", "--host", "a", "--size", "1MiB")
    idle = ("--private-fraction", 0, "--writes-per-s", 0)
    vm = cluster.cli("vm", "create", "vm", "--host", "a", "--template", "web", *idle)
    guest, shared_frame = GuestClient(vm["address"]), page_map(cluster, "vm")[3]

    wait_until(lambda: "host 'a' expired at" in a.log(), "the agent to say so")
    assert states(cluster)["a"] == "expired"
    status, text = fetch(a.http, "/readyz")
    assert status == 503 and "expired at" in text
    assert a.show()["state"] == "unreachable"

    # Even an agent that starts now serves its VMs' writes to shared pages.
    a.kill_agent()
    a.begin_start()
    guest("SET", 3, "kept")
    issue(cluster, "host", "a")
    hand_over(cluster, "a")
    a.wait_until_it_answers()
    assert a.show()["certificate_warnings"] == [] and guest("GET", 3).startswith(b"kept")
    assert page_map(cluster, "vm")[3] != shared_frame


def test_a_person_whose_certificate_expires_is_refused_until_a_renewal(cluster):
    add_host(cluster, "a")
    folder = issue(cluster, "operator", "ada", "--valid-for", f"{SHORT_LIFE_S}s")
    ada, address = ("--certs", folder), free_address()
    with cluster.cli.daemon(cluster.directory / "web", "web", "--listen", address, *ada):
        with api_channel(cluster, "a", "operator-ada/operator") as open_channel:
            assert refusal_of(open_channel) is None
            assert "expired at" in wait_until(lambda: refusal_of(open_channel), "its end")
        assert "caravan certs renew" in cluster.cli.error("vm", "list", *ada)

        cluster.cli("certs", "renew", "--operator", "ada", "--valid-for", "1h")
        assert cluster.cli.run("vm", "list", *ada).stderr == ""
        restart_etcd(cluster)
        wait_until(lambda: '"state":"ready"' in fetch(address, "/api/hosts/a")[1], "the page")


@pytest.mark.sanitize
def test_a_revoked_operator_is_refused_everywhere_for_good(cluster):
    a = add_host(cluster, "a")
    stolen = shutil.copytree(issue(cluster, "operator", "ada"), cluster.directory / "stolen")
    identity = "../stolen/operator"
    cluster.cli("certs", "renew", "--operator", "ada")  # The stolen one is no longer the latest.
    with api_channel(cluster, "a", identity) as open_channel:
        assert refusal_of(open_channel) is None
        assert cluster.cli("certs", "revoke", "--operator", "ada")["confirmed_hosts"] == ["a"]
        assert "has been revoked" in refusal_of(open_channel)
    cluster.cli("host", "cordon", "a", "--certs", stolen, expect=FAILED)
    assert states(cluster)["ada"] == "revoked" and metrics(a.http)["revoked_certificates"] == 2
    crl = ("-CRLfile", cluster.certs / "ca.crl", "-CAfile", cluster.certs / "ca.crt")
    output_of("openssl", "verify", "-crl_check", *crl, cluster.certs / "operator.crt")

    # The name can be given out again, and erasing the list from etcd brings nothing back.
    cluster.cli("host", "cordon", "a", "--certs", issue(cluster, "operator", "ada"))
    assert not may_write(cluster, identity, "/caravan/labels/x")
    assert etcdctl(cluster, "operator", "del", "/caravan/certs/revoked").stdout == b"1\n"
    a.kill_agent()
    a.start()
    with api_channel(cluster, "a", identity) as channel:
        assert "has been revoked" in refusal_of(channel)


def test_a_person_who_took_their_folder_away_is_not_forgotten(cluster):
    add_host(cluster, "a")
    folder = issue(cluster, "operator", "ada")
    theirs = shutil.move(folder, cluster.directory / "theirs")

    (renewed,) = cluster.cli("certs", "renew", "--operator", "ada")["renewed"]
    shutil.move(renewed["file"], theirs / "operator.crt")
    cluster.cli("host", "list", "--certs", theirs)

    cluster.cli("certs", "revoke", "--operator", "ada")
    assert states(cluster)["ada"] == "revoked"
    assert not may_write(cluster, theirs / "operator", "/caravan/labels/x")


def test_a_renewal_that_an_agent_passes_over_is_not_said_to_be_in_force(cluster):
    a = add_host(cluster, "a")
    before = expiry_s(a)
    told = cluster.cli("certs", "renew", "--host", "a", "--valid-for", "1h")
    assert (told["confirmed_hosts"], told["longer_lived_hosts"]) == ([], ["a"])
    assert expiry_s(a) == before


def test_a_revoked_operators_runner_lets_go_of_its_roll(cluster, tmp_path):
    add_host(cluster, "a")
    ada = ("--certs", issue(cluster, "operator", "ada"))
    with cluster.cli.daemon(tmp_path, "fleet", "roll", "--expect-restart", *ada) as runner:
        wait_until(lambda: "a: returning" in runner.log(), "the roll to wait for a new agent")
        cluster.cli("certs", "revoke", "--operator", "ada")
        wait_until(lambda: not cluster.cli("fleet", "status")["runner_alive"], "its lease to end")
        assert cluster.cli("fleet", "roll", "--expect-restart=false")["state"] == "done"


def test_a_revoked_host_is_shunned_and_returns_with_a_new_key(cluster):
    a, b = add_host(cluster, "a"), add_host(cluster, "b")
    apply_herd(cluster)
    stolen = shutil.copytree(cluster.directory / "certs-of-b", cluster.directory / "stolen")
    assert cluster.cli("certs", "revoke", "--host", "b")["confirmed_hosts"] == ["a"]
    assert [host["state"] for host in cluster.cli("host", "list")] == ["ready", "unreachable"]
    assert b.show()["state"] == "unreachable"
    cluster.cli("drain", "a", "--to", "b", expect=(REFUSED, FAILED))
    assert not may_write(cluster, "host-a", "/caravan/certs/revoked")

    issue(cluster, "host", "b")
    hand_over(cluster, "b")
    pid = b.pid
    wait_until(lambda: b.show()["state"] == "ready", "b to take its new key")
    cluster.cli("drain", "a", "--to", "b")
    assert b.show()["pid"] == pid and cluster.placement() == {("b", "running")}
    with contextlib.suppress(ssl.SSLError, ConnectionError):
        thief = WireStream(connect(data_address(cluster, "a"), stolen / "host-b"))
        assert "has been revoked" in thief.greet("b")
        assert not list(thief.messages())
    wait_until(lambda: "host 'b' has been revoked" in a.log(), "a to say why")


def test_a_host_that_was_down_learns_of_a_revocation_before_it_answers(cluster):
    a = add_host(cluster, "a")
    issue(cluster, "viewer", "noc")
    a.kill()
    assert cluster.cli("certs", "revoke", "--viewer", "noc")["unreachable_hosts"] == ["a"]
    a.start()
    with api_channel(cluster, "a", "viewer-noc/operator") as channel:
        assert "has been revoked" in refusal_of(channel)


def test_without_etcd_a_revocation_says_so_and_can_be_copied(cluster):
    a = add_host(cluster, "a")
    issue(cluster, "operator", "ada")
    cluster.etcd.freeze()
    said = cluster.cli.run("certs", "revoke", "--operator", "ada", expect=FAILED).stdout.decode()
    assert "have not been told" in said
    shutil.copy(cluster.certs / "ca.crl", cluster.directory / "certs-of-a")
    with api_channel(cluster, "a", "operator-ada/operator") as channel:
        assert "has been revoked" in wait_until(lambda: refusal_of(channel), "a to read the list")
    assert a.running()


def test_a_mistaken_order_changes_nothing(cluster):
    issue(cluster, "viewer", "noc")
    before = cluster.cli("certs", "list")
    for order, complaint in {
        "revoke": "say whose",
        "revoke --operator operator": "would be shut out",
        "revoke --viewer noc --host typo": "no certificate to host 'typo'",
        "renew --viewer noc --operator typo": "no certificate of operator 'typo'",
        f"issue {cluster.certs} --operator etcd": "the members'",
        f"issue {cluster.certs} --host a --valid-for 0s": "is not from 1s",
    }.items():
        assert complaint in cluster.cli.error("certs", *order.split(), expect=BAD_INPUT), order
    assert cluster.cli("certs", "list") == before


@pytest.mark.sanitize
def test_a_viewer_sees_everything_but_memory_and_changes_nothing(cluster):
    cluster.add_hosts("a", "b")
    (vm, *_) = apply_herd(cluster)
    noc = ("--certs", issue(cluster, "viewer", "noc"))
    cluster.cli("vm", "pause", *cluster.vms())
    id = cluster.cli("migrate", vm, "--to", "b")["id"]
    looks = f"""host list, host show a, host check a, template list, vm list, vm show {vm}, events,
        migration list, migration show {id}, migration watch {id}, fleet status,
        fleet list, rule list"""

    def views_at_rest(*command):  # A host notes its link's rate some seconds after a migration.
        before, viewers, after = (cluster.cli(*command, *who) for who in ((), noc, ()))
        return before == after and (viewers, after)

    for command in looks.split(","):
        viewers, operators = wait_until(lambda: views_at_rest(*command.split()), "a steady view")
        assert viewers == operators, command

    before = cluster.inventory()
    orders = f"""host cordon a, drain a --to b, drain a, migrate {vm} --to a, vm resume {vm},
        vm delete {vm}, vm dump {vm}, vm clone {vm} copy, template create t --host a --size 1MiB,
        fleet roll --no-restart --exec true, etcd upgrade, vm label {vm} a=b,
        rule create r --stay a=b"""
    for command in orders.split(","):
        assert "viewer 'noc'" in cluster.cli.error(*command.split(), *noc, expect=FAILED), command
    assert cluster.inventory() == before

    identity = "viewer-noc/operator"
    with api_channel(cluster, "a", identity) as channel:
        assert {call for call in API_CALLS if not refusal_of(channel, call)} == VIEWERS_CALLS
    for key in ("hosts/a/cordoned", "events/0", "roll/head", "certs/revoked"):
        assert not may_write(cluster, identity, f"/caravan/{key}")
