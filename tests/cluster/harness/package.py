"""The Debian package, and what its systemd unit says."""

import configparser
import os
from pathlib import Path

from .cli import BIN, ROOT
from .daemon import output_of

UNIT = "lib/systemd/system/caravan-agent.service"
# A built checkout of each release, which `./dev cluster` makes.
RELEASES = Path(os.environ.get("CARAVAN_RELEASES", ROOT / "build-releases"))
FIRST_RELEASE = RELEASES / "0.1.0/build/bin"
LAST_RELEASE = RELEASES / "0.2.0/build/bin"


def build_package(folder, release=None):
    """Packs the programs under test, or a release's. Compressing them hard would take long."""
    script = (release / "../.." if release else ROOT) / "packaging/build-deb"
    output_of(script, release or BIN, folder, env=os.environ | {"DPKG_DEB_COMPRESSOR_LEVEL": "1"})
    return next(folder.glob("*.deb"))


def service_of(root):
    """The unit's [Service] section, from a package that is unpacked under `root`."""
    unit = configparser.ConfigParser(interpolation=None)
    unit.read_string((root / UNIT).read_text())
    return unit["Service"]
