"""For drains and rolls: a site of small hosts, which are named by single letters."""

import os
import shutil
from time import sleep

from lab import Lab, wait

QUIET = ("--writes-per-s", 10, "--reads-per-s", 10, "--cow-fraction", 0)


class Site(Lab):
    def __init__(self, hosts, labels=None, **more):
        flags = {
            host: [word for label in own.split() for word in ("--label", label)]
            for host, own in (labels or {}).items()
        }
        for host in hosts:
            flags.setdefault(host, ["--label", "site=x"])
        super().__init__(
            hosts if isinstance(hosts, dict) else dict.fromkeys(hosts, "128MiB"),
            flags=flags,
            **more,
        )

    def populate(self, size="4MiB", **counts):
        """Gives host `a` the VMs a0, a1 and so on, all of the template `t`, and each half
        private."""
        for host, count in counts.items():
            self.cli("template", "create", "t", "--host", host, "--size", size)
            for i in range(count):
                self.vm(f"{host}{i}", host)
        sleep(1.2)  # The agents publish their figures.

    def vm(self, name, host, *flags):
        self.cli(
            "vm",
            "create",
            name,
            "--host",
            host,
            "--template",
            "t",
            "--private-fraction",
            0.5,
            *QUIET,
            *flags,
        )

    def import_template(self, name, host, mebibytes=1):
        """Its bytes are random, so they cannot be made again."""
        (self.dir / "image").write_bytes(os.urandom(mebibytes << 20))
        return self.run("template", "create", name, "--host", host, "--from", self.dir / "image")

    def hook(self):
        """Notes its start, and ends when `release` is called for its host. It fails after
        `spoil`."""
        return (
            f'echo "$1" >>{self.dir}/hooks; for i in $(seq 2000); do [ -e {self.dir}/go-$1 -o -e'
            f" {self.dir}/go-all ] && break; sleep .1; done; [ ! -e {self.dir}/bad-$1 ]"
        )

    def release(self, *hosts):
        for host in hosts or ["all"]:
            (self.dir / f"go-{host}").touch()

    def spoil(self, *hosts):
        for host in hosts:
            (self.dir / f"bad-{host}").touch()

    def mend(self, *hosts):
        for host in hosts:
            (self.dir / f"bad-{host}").unlink()

    def hooks(self):
        return (self.dir / "hooks").read_text().split() if (self.dir / "hooks").exists() else []

    def roll(self, *flags):
        return self.bg("fleet", "roll", "--yes", *flags)

    def do(self, *words, t=100):
        return self.result(self.bg(*words), t)

    def status(self):
        return self.json("fleet", "status") or {}

    def steps(self):
        return steps_of(self.status())

    def host(self, name):
        return self.json("host", "show", name) or {}

    def layout(self):
        return (
            lambda vms: {
                host: sorted(
                    n for n, vm in vms.items() if vm["host"] == host and vm["state"] != "lost"
                )
                for host in self.mem
            }
        )(self.vms())

    def states(self):
        return {name: vm["state"] for name, vm in self.vms().items()}

    def migrations(self):
        return (lambda found: found if isinstance(found, list) else [])(
            self.json("migration", "list")
        )

    def copying(self):
        return next((m for m in self.migrations() if m["state"] == "copying"), None)

    def power_off(self, host):
        self.signal(host, 9)
        self.agents[host].wait()
        self.signal(host, 9)

    def power_on(self, host):
        self.start(host)
        assert wait(
            lambda: self.host(host).get("pid") == self.agents[host].pid, 25
        ), f"{host} did not start"

    def reboot(self, host, wipe=False):
        self.power_off(host)
        if wipe:
            shutil.rmtree(self.dir / host)
        self.power_on(host)


def steps_of(roll):
    return {host["name"]: host["step"] for host in roll.get("hosts", [])}


def reasons_of(roll):
    return {host["name"]: host["reason"] for host in roll.get("hosts", []) if host.get("reason")}


def ends(process, seconds):
    return bool(wait(lambda: process.poll() is not None, seconds))
