import shutil

import pytest
from faults.network import why_unavailable

pytest.register_assert_rewrite("real.rig", "real.ledger")

from .cloud import add_stocked_host  # noqa: E402
from .cloud import bake as bake_debian  # noqa: E402
from .rig import QemuCluster, bake  # noqa: E402


@pytest.fixture(scope="session")
def qemu_image(request, tmp_path_factory):
    """The path of a template's image, which is baked once in a run."""
    if reason := why_unavailable():
        pytest.skip(reason)
    folder = tmp_path_factory.getbasetemp()
    return bake(folder.parent if hasattr(request.config, "workerinput") else folder)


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


@pytest.fixture
def cloud(tmp_path):
    """A QemuCluster whose host `a` has the template `debian`."""
    if reason := why_unavailable():
        pytest.skip(reason)
    bake_debian()
    with QemuCluster.running(tmp_path / "cluster") as cluster:
        add_stocked_host(cluster, "a")
        yield cluster
    for state in cluster.directory.glob("?/state"):
        shutil.rmtree(state)
