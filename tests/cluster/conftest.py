"""Black-box tests: real agents, guests and etcd, driven through the command line."""

import contextlib
import itertools

import pytest

pytest.register_assert_rewrite("harness")

# Only now are its asserts rewritten.
from harness import MODES, Cluster, Fleet, apply_herd, fetch, free_address, wait_until  # noqa: E402

pytest_plugins = ["faults.tally"]


@pytest.fixture
def make_cluster(tmp_path):
    """Makes clusters without hosts, and ends them with the test. Takes Cluster's keywords."""
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(
            Cluster(tmp_path / f"cluster-{next(numbers)}", **options)
        )


@pytest.fixture
def cluster(make_cluster):
    """etcd and certificates. The test adds the hosts that it needs."""
    return make_cluster()


@pytest.fixture
def herd(cluster):
    """Hosts `a` and `b`, and the names of eight running guests on `a`."""
    cluster.add_hosts("a", "b")
    return apply_herd(cluster)


@pytest.fixture
def fleet(cluster):
    with contextlib.ExitStack() as closing:
        yield Fleet(cluster, closing)


@pytest.fixture(params=MODES)
def mode(request):
    """Runs the test once for each mode, as flags for `drain`, `migrate` or `bench`."""
    return MODES[request.param]


@pytest.fixture(params=[*MODES, "each"])
def way(request):
    """Like `mode`, with `--commit each` too: for tests in which no drain stops partway."""
    return MODES.get(request.param, ("--commit", "each"))


@pytest.fixture
def http(cluster):
    """Hosts `a` and `b` with a herd, as the --http address of each."""
    addresses = {name: free_address() for name in "ab"}
    for name, address in addresses.items():
        cluster.add_host(name, flags=("--http", address))
    apply_herd(cluster)
    return addresses


@pytest.fixture
def web(cluster):
    """`caravan web`, with its `address`."""
    address = free_address()
    words = ("web", "--listen", address, "--server-name", "ops.example")
    with cluster.cli.daemon(cluster.directory / "web", *words) as server:
        server.address = address
        wait_until(lambda: fetch(address, "/")[0] == 200, "the page")
        yield server
