"""What commands and hosts cost the registry, by counts."""

import functools
import socket
import socketserver
import threading

from harness import Cli, Etcd, apply_herd, fetch, free_address
from harness.daemon import PATIENCE_S
from harness.registry import channel_to
from harness.relay import relay

# Only the hosts of the site `oslo` are up.
COMMANDS = [
    "host list --selector site=oslo",
    "host list --selector site=s7 --limit 1",
    "host list --limit 2",
    "vm list --selector site=oslo",
    "vm list --limit 3",
    "vm list --host oslo0",
    "drain oslo0 --dry-run",
]


class Meter(socketserver.ThreadingTCPServer):
    """Stands before a member, and counts the bytes that it sends."""

    daemon_threads = True

    def __init__(self, member):
        ip, port = member.address.split(":")
        self.member = ip, int(port)
        self.chunks = []
        super().__init__((ip, 0), None)
        self.url = f"https://{ip}:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, caller, _):
        with socket.create_connection(self.member) as member:
            asking = threading.Thread(target=relay, args=(caller, member))
            asking.start()
            relay(member, caller, self.chunks)
            asking.join()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


def message(*fields):
    """Protobuf's encoding of (number, text or bytes) pairs. `protoc` is too slow for so many."""
    encoded = bytearray()
    for number, value in fields:
        value = value.encode() if isinstance(value, str) else value
        encoded.append(number << 3 | 2)
        size = len(value)
        while size >= 128:
            encoded.append(size & 127 | 128)
            size >>= 7
        encoded += bytes([size]) + value
    return bytes(encoded)


def keys_of_a_host(number):
    """It is down, and owns one VM, which has a label."""
    host, vm = f"x{number:04}", f"x{number:04}-0"
    labels = {"site": f"s{number // 4}", "rack": f"r{number // 2}"}
    entries = [(4, message((1, key), (2, value))) for key, value in labels.items()]
    yield f"hosts/{host}/record", message((1, host), (2, "127.0.0.1:1"), *entries)
    yield f"vms/{vm}", message((1, vm), (2, host))
    yield f"vms-on/{host}/{vm}", message((1, vm), (2, host))
    yield f"labels/{vm}", message((2, message((1, "role"), (2, "web"))))


def plant(cluster, numbers):
    writes = [
        (2, message((1, f"/caravan/{key}"), (2, value)))
        for number in numbers
        for key, value in keys_of_a_host(number)
    ]
    with channel_to(cluster, cluster.etcd, "operator") as channel:
        transact = channel.unary_unary("/caravan.store.Keys/Transact")
        for first in range(0, len(writes), 128):
            transact(message(*writes[first : first + 128]), timeout=PATIENCE_S)


def bytes_read(cluster, command):
    with Meter(cluster.etcd) as meter:
        cli = Cli(CARAVAN_ETCD=meter.url, CARAVAN_CERTS=cluster.certs)
        cli(*command.split())
        return sum(meter.chunks)


def test_a_command_about_one_site_reads_no_more_among_ten_thousand_hosts(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1, memory="16MiB")
    plant(cluster, range(100))
    few = {command: bytes_read(cluster, command) for command in COMMANDS}
    plant(cluster, range(100, 10_000))
    many = {command: bytes_read(cluster, command) for command in COMMANDS}

    # Records vary a little with time. The other hosts' mere names would be three times as much.
    assert [command for command in COMMANDS if many[command] > few[command] + 16_000] == []
    assert bytes_read(cluster, "host list") > 500_000
    assert len({host["name"] for host in cluster.cli("host", "list")}) == 10_002


def counts_at(http):
    lines = (line.split() for line in fetch(http, "/metrics")[1].splitlines())
    return {words[0]: float(words[1]) for words in lines if words[0].endswith("_total")}


def test_a_drain_and_a_restart_put_about_one_entry_in_the_log_for_each_call(make_cluster):
    http = free_address()
    cluster = make_cluster(make_etcd=lambda c: Etcd(c.directory / "etcd", flags=("--http", http)))
    a, _ = cluster.add_hosts("a", "b")
    apply_herd(cluster)

    def restart():
        a.kill_agent()
        a.start()

    for act in (restart, functools.partial(cluster.cli, "drain", "a", "--to", "b")):
        before = counts_at(http)
        act()
        spent = {name: count - before[name] for name, count in counts_at(http).items()}
        # If each read of a call went through the log, there would be over 1.5 for each.
        calls = spent["caravan_member_calls_total"]
        assert spent["caravan_member_log_entries_total"] <= 1.25 * calls + 2, spent
        assert spent["caravan_member_memory_reads_total"] >= calls, spent
