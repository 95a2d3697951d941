"""Certificates that `caravan certs` cannot make."""

import tempfile
import time
from pathlib import Path

from .daemon import output_of

DAY_S = 24 * 3600
_SETTINGS = """
[ca]
default_ca = ours
[ours]
database = index
rand_serial = yes
serial = serial
new_certs_dir = .
default_md = sha256
copy_extensions = copy
policy = any
[any]
"""


def age(cluster, identity, days_left, days_old=365):
    """Makes a certificate, such as `host-a`, look a year old and near its end."""
    certificate, key = (cluster.certs / f"{identity}.{suffix}" for suffix in ("crt", "key"))
    start, end = (
        time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + days * DAY_S))
        for days in (-days_old, days_left)
    )
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "settings").write_text(_SETTINGS)
        Path(folder, "index").touch()
        request = ("-x509toreq", "-copy_extensions", "copy", "-in", certificate, "-key", key)
        output_of("openssl", "x509", *request, "-out", "request", cwd=folder)
        authority = ("-cert", cluster.certs / "ca.crt", "-keyfile", cluster.certs / "ca.key")
        flags = f"-batch -notext -preserveDN -startdate {start} -enddate {end}"
        files = ("-config", "settings", "-in", "request", "-out", certificate)
        output_of("openssl", "ca", *flags.split(), *authority, *files, cwd=folder)
