"""What commands read from the registry as the fleet grows."""

import contextlib
import socket
import socketserver
import threading

from harness import DONE, REFUSED, Cli
from harness.daemon import PATIENCE_S
from harness.registry import channel_to

# Only the hosts of the site `oslo` are up.
COMMANDS = [
    "host list --selector site=oslo",
    "host list --selector site=s7 --limit 1",
    "vm list --selector site=oslo",
    "vm list --label role=db",
    "vm list --limit 3",
    "vm list --host oslo0 --published",
    "fleet roll --selector site=oslo --dry-run",
    "fleet roll --selector rack=r7 --dry-run",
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
            asking = threading.Thread(target=relay, args=(caller, member, []))
            asking.start()
            relay(member, caller, self.chunks)
            asking.join()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


def relay(origin, target, chunks):
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := origin.recv(1 << 16):
            chunks.append(len(data))
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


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
        cli(*command.split(), expect=REFUSED if "rack=" in command else DONE)
        return sum(meter.chunks)


def test_a_command_about_one_site_reads_no_more_among_ten_thousand_hosts(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1, memory="16MiB")
    cluster.cli("vm", "label", "oslo0-0", "role=db")
    cluster.cli("rule", "create", "databases", "--apart", "role=db")
    plant(cluster, range(100))
    few = {command: bytes_read(cluster, command) for command in COMMANDS}
    plant(cluster, range(100, 10_000))
    many = {command: bytes_read(cluster, command) for command in COMMANDS}
    print(few, many)

    # Records vary a little with time. The other hosts' mere names would be three times as much.
    assert [command for command in COMMANDS if many[command] > few[command] + 16_000] == []
    assert bytes_read(cluster, "host list") > 500_000
    assert len({host["name"] for host in cluster.cli("host", "list")}) == 10_002
