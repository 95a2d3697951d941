"""The package asks no question, and replaces no agent whose VMs the new one could not adopt."""

import os
import re
import subprocess

import pytest
from harness.cli import ROOT
from harness.package import LAST_RELEASE

PREINST = ROOT / "packaging/debian/caravan.preinst"


def test_it_refuses_vms_of_another_layout():
    header = (ROOT / "src/hypervisor/process/abi/control_block.h").read_text()
    layout = int(re.search(r"kLayoutVersion = (\S+);", header)[1].replace("'", ""), 16)
    # This process stands for a VM of the user caravan, and is the only one that is looked at.
    script = PREINST.read_text().replace("/proc/[0-9]*/", f"/proc/{os.getpid()}/")
    script = script.replace("id -u caravan", "id -u")

    def installs_over(version):
        with open(os.memfd_create("caravan-guest"), "wb", buffering=0) as memory:
            memory.write(version.to_bytes(8, "little"))
            return subprocess.run(["sh", "-c", script, "preinst", "upgrade"]).returncode == 0

    assert installs_over(layout)
    assert not installs_over(layout - 3)


@pytest.mark.parametrize(
    "file", [f"packaging/{name}.toml" for name in ("agent", "etcd", "operator")]
)
def test_a_released_file_of_settings_never_changes(file):
    """Even for a comment, dpkg would stop the upgrade to ask wherever the file was filled in."""
    assert (ROOT / file).read_bytes() == (LAST_RELEASE / "../.." / file).read_bytes()
