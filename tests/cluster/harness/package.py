"""The Debian package, and what its systemd unit says."""

import configparser
import os
from pathlib import Path

from .cli import BIN, ROOT
from .daemon import output_of

UNIT = "lib/systemd/system/caravan-agent.service"
# The programs of release 0.1.0, which `./dev cluster` builds.
RELEASED = Path(os.environ.get("CARAVAN_RELEASED_BIN", ROOT / "build-released/build/bin"))


def build_package(folder):
    output_of(ROOT / "packaging/build-deb", BIN, folder)
    return next(folder.glob("*.deb"))


def service_of(root):
    """The unit's [Service] section, from a package that is unpacked under `root`."""
    unit = configparser.ConfigParser(interpolation=None)
    unit.read_string((root / UNIT).read_text())
    return unit["Service"]
