"""etcd as docs/etcd.md sets it up, by the very commands that are written there."""

import os
import shutil
import subprocess
from pathlib import Path

from .cli import PATH
from .cluster import free_address
from .daemon import PATIENCE_S, Daemon, wait_until
from .documents import commands_by_heading

PACKAGING = Path(__file__).parents[3] / "packaging"
AS_DEBIANS_UNIT = f"""
start=etcd
install() {{
  start=$(sed -n 's|^ExecStart=/usr/libexec/caravan|{PACKAGING}|p' "{PACKAGING}/${{4##*/}}")
}}
systemctl() {{ test $1 != restart || {{ set -a; . ./settings; eval "exec $start"; }}; }}
"""


def commands_under(heading):
    return commands_by_heading("docs/etcd.md")[heading]


class DocumentedEtcd:
    """Members that speak TLS and demand certificates, with access control.

    It suits Cluster's `make_etcd`.
    """

    def __init__(self, cluster, names=("one", "two", "three")):
        self._directory = cluster.directory / "etcd"
        self.members = {}
        self.settings = {
            name: {
                "NAME": name,
                "DATA": str(self._directory / name / "data"),
                "CLIENT_URL": f"https://{free_address()}",
                "PEER_URL": f"https://{free_address()}",
            }
            for name in names
        }
        self.url = ",".join(member["CLIENT_URL"] for member in self.settings.values())
        self._environment = os.environ | {
            "PATH": PATH,
            "CERTS": str(cluster.certs),
            "CARAVAN_ETCD": self.url,
            "MEMBERS": ",".join(f"{name}={self.settings[name]['PEER_URL']}" for name in names),
        }

    def start(self):
        # Members check where a peer's connection comes from, which on loopback is 127.0.0.1.
        self.follow("Certificates", ADDRESSES=f"{free_address().split(':')[0]},127.0.0.1")
        for name in self.settings:
            self.start_member(name, "new")
        self.wait_until_healthy()
        self.admit()

    def admit(self):
        self.follow("Turning on access control")

    def start_member(self, name, state, without=None, **variables):
        """`without` is a setting of the guide's to leave out."""
        script = commands_under("Starting a member").replace("/etc/default/etcd", "settings")
        if without:
            script = script.replace(f"{without}=", "UNUSED=")
        command = ["sh", "-c", AS_DEBIANS_UNIT + script]
        environment = self._environment | self.settings[name] | {"STATE": state} | variables
        self.members[name] = Daemon(command, self._directory / name, environment)
        self.members[name].start()

    def wait_until_healthy(self):
        wait_until(lambda: self.run("etcdctl endpoint health").returncode == 0, "etcd's members")

    def lose_disk(self, name):
        self.members.pop(name).close()
        shutil.rmtree(self.settings[name]["DATA"], ignore_errors=True)

    def follow(self, heading, **variables):
        done = self.run(commands_under(heading), **variables)
        assert done.returncode == 0, done.stderr

    def close(self):
        for name in list(self.members):
            self.lose_disk(name)

    def run(self, script, **variables):
        return subprocess.run(
            ["sh", "-ec", commands_under("Using etcdctl") + script],
            env=self._environment | variables,
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
        )
