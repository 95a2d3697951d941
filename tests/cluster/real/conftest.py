import contextlib
import os

import pytest
from faults.network import why_unavailable

pytest.register_assert_rewrite("real.rig", "real.disks", "real.ledger")

from .disks import DiskCluster, stock  # noqa: E402
from .rig import QemuCluster, bake  # noqa: E402


@pytest.fixture(scope="session")
def run_folder(request, tmp_path_factory):
    """One that all the processes of a run share."""
    if reason := why_unavailable():
        pytest.skip(reason)
    if not os.access("/dev/net/tun", os.R_OK | os.W_OK):
        pytest.skip("this user may not open /dev/net/tun")
    folder = tmp_path_factory.getbasetemp()
    return folder.parent if hasattr(request.config, "workerinput") else folder


@pytest.fixture(scope="session")
def qemu_image(run_folder):
    """The path of a template's image, which is baked once in a run."""
    return bake(run_folder)


@pytest.fixture
def bridged(qemu_image, tmp_path):
    """A QemuCluster. The test adds the hosts that it needs, of `a` and `b`."""
    with QemuCluster.running(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def qemu(qemu_image, bridged):
    """A QemuCluster with hosts `a` and `b`, and the template `linux` on `a`."""
    bridged.add_hosts("a", "b")
    bridged.add_template(qemu_image)
    return bridged


@contextlib.contextmanager
def _stocked_cluster(made, folder):
    with DiskCluster.running(folder / "cluster", "abc") as cluster:
        cluster.stock = made
        cluster.add_stocked_host("a")
        yield cluster


@pytest.fixture
def cloud(run_folder, tmp_path):
    """A DiskCluster whose host `a` has the template `busybox`."""
    with _stocked_cluster(stock(run_folder, "busybox"), tmp_path) as cluster:
        yield cluster


@pytest.fixture
def debian(run_folder, tmp_path):
    """The same with the template `debian`."""
    with _stocked_cluster(stock(run_folder, "debian"), tmp_path) as cluster:
        yield cluster
