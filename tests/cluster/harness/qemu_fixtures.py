"""A pytest plugin with the fixtures for real guests."""

import functools

import pytest

from .network import why_unavailable
from .qemu import QemuCluster, bake


@pytest.fixture(scope="session")
def qemu_image(request, tmp_path_factory):
    """`qemu_image(cpus=1)` is the path of a template's image, which is baked once in a run."""
    folder = tmp_path_factory.getbasetemp()
    is_worker = hasattr(request.config, "workerinput")
    return functools.partial(bake, folder.parent if is_worker else folder)


@pytest.fixture
def bridged(tmp_path):
    """A QemuCluster. The test adds the hosts that it needs, of `a`, `b` and `c`."""
    if reason := why_unavailable():
        pytest.skip(reason)
    with QemuCluster.running(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def qemu(qemu_image, bridged):
    """A QemuCluster with hosts `a` and `b`, and the template `linux` on `a`."""
    bridged.add_hosts("a", "b")
    bridged.add_template(qemu_image())
    return bridged
