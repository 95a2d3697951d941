import os

import pytest
from faults.network import why_unavailable

pytest.register_assert_rewrite("real.rig")

from .rig import QemuCluster, bake  # noqa: E402


@pytest.fixture(scope="session")
def qemu_image(request, tmp_path_factory):
    """The path of a template's image, which is baked once in a run."""
    if reason := why_unavailable():
        pytest.skip(reason)
    if not os.access("/dev/net/tun", os.R_OK | os.W_OK):
        pytest.skip("this user may not open /dev/net/tun")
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
