"""Fleets to roll."""

import itertools
from collections import Counter

from .daemon import wait_until
from .scenarios import write_scenario


class Fleet:
    """Sites of full hosts and spares, and rolls whose hook the test can watch and hold up."""

    def __init__(self, cluster, closing):
        self.cluster = cluster
        self._closing = closing
        self._numbers = itertools.count()
        self._hook_log = cluster.directory / "hooks"
        self._hook_log.touch()
        self.hook = (
            f'echo "$1" >>{self._hook_log}; '
            f'while test -e "{cluster.directory}/$1/hold"; do sleep 0.05; done'
        )

    def add_site(self, site, full, spares, memory="3MiB", vms=3):
        """Hosts SITE0, SITE1 and so on, the spares last. By default, two hosts' VMs fit on none."""
        names = [f"{site}{i}" for i in range(full + spares)]
        for name in names:
            self.cluster.add_host(name, memory, flags=("--label", f"site={site}"))
        for name in names[:full]:
            guests = {"name": name, "template": "web", "count": vms, "writes_per_s": 2}
            path = write_scenario(
                self.cluster.directory / f"{name}.toml",
                [{"name": "web", "size": "1MiB"}],
                [guests | {"reads_per_s": 2, "cow_fraction": 0}],
            )
            other = names[-1] if name != names[-1] else names[0]
            self.cluster.cli("scenario", "apply", path, "--source", name, "--destination", other)

    def start(self, *words):
        """Runs `caravan fleet WORDS` in the background."""
        directory = self.cluster.directory / f"runner-{next(self._numbers)}"
        runner = self._closing.enter_context(self.cluster.cli.daemon(directory, "fleet", *words))
        self._closing.callback(lambda: print(runner.log()))  # Shown if the test has failed.
        return runner

    def roll(self, *flags):
        restart = () if "--expect-restart" in flags else ("--no-restart",)
        runner = self.start("roll", "--exec", self.hook, *restart, *flags)

        def begun():
            over = not runner.running()  # A short roll can end between two looks.
            return self.status().get("id" if over else "runner")

        wait_until(begun, "the roll to begin")
        return runner

    def hold(self, host):
        """Its hook does not end until the returned file is removed."""
        path = self.cluster.directory / host / "hold"
        path.touch()
        self._closing.callback(path.unlink, missing_ok=True)
        return path

    def hooked(self):
        return self._hook_log.read_text().split()

    def status(self, *id):
        return self.cluster.cli("fleet", "status", *id)

    def steps(self):
        return {host["name"]: host["step"] for host in self.status()["hosts"]}

    def wait_for(self, state):
        wait_until(lambda: self.status()["state"] == state, f"the roll to be {state}")

    def wait_for_drain(self, site="", other_than=()):
        def under_way():
            return [
                drain
                for drain in self.cluster.cli("migration", "list")
                if drain["state"] in ("copying", "lent")
                and drain["source"].startswith(site)
                and drain["id"] not in other_than
            ]

        return wait_until(under_way, "a drain")[0]

    def hosts_that_are(self, state):
        return {h["name"] for h in self.cluster.cli("host", "list") if h["state"] == state}

    def groups(self):
        """Which VMs share a host, whichever host that is."""
        vms = self.cluster.vms().values()
        return {
            frozenset(vm["name"] for vm in vms if vm["host"] == host)
            for host in {vm["host"] for vm in vms}
        }

    def moves(self):
        """How many VMs have moved once, how many twice, and so on."""
        drains = self.cluster.cli("migration", "list")
        return Counter(Counter(vm for drain in drains for vm in drain["committed_vms"]).values())
