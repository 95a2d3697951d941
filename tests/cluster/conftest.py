"""Black-box tests: real agents, guests and etcd, driven through the command line."""

import contextlib
import itertools
import os
import shutil

import pytest

pytest.register_assert_rewrite("harness")

# Only now are its asserts rewritten.
from faults.network import Namespace, why_unavailable  # noqa: E402
from harness import MODES, Cluster, Fleet, apply_herd, fetch, free_address, wait_until  # noqa: E402

pytest_plugins = ["faults.tally", "pacing"]

FAILED = pytest.StashKey[bool]()


def pytest_configure(config):
    """Linux shares processors out by session, and each daemon has its own. So must each worker,
    or all the tests and their commands together would get as much as one agent does."""
    if hasattr(config, "workerinput"):
        os.setsid()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Only a test that has failed keeps its folder. Those of a whole run would take 20 GB."""
    report = (yield).get_result()
    item.stash[FAILED] = item.stash.get(FAILED, False) or report.failed
    if call.when == "teardown" and not item.stash[FAILED] and "tmp_path" in item.funcargs:
        shutil.rmtree(item.funcargs["tmp_path"], ignore_errors=True)


@pytest.fixture
def own_network():
    """A namespace for the test, and for the fixtures that come after this one."""
    if reason := why_unavailable():
        pytest.skip(reason)
    with contextlib.closing(Namespace()) as namespace, namespace.entered():
        namespace.run("ip link set lo mtu 1500")
        yield namespace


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
