"""The Debian package, and what its systemd unit says."""

import configparser
import subprocess

from .cli import BIN, ROOT

UNIT = "lib/systemd/system/caravan-agent.service"


def output_of(*command, **options):
    """What a command that must succeed prints, on either stream."""
    done = subprocess.run(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options
    )
    assert done.returncode == 0, done.stdout
    return done.stdout


def build_package(folder):
    output_of(ROOT / "packaging/build-deb", BIN, folder)
    return next(folder.glob("*.deb"))


def service_of(root):
    """The unit's [Service] section, from a package that is unpacked under `root`."""
    unit = configparser.ConfigParser(interpolation=None)
    unit.read_string((root / UNIT).read_text())
    return unit["Service"]
