"""etcd, certificates and hosts."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from .addresses import free_address
from .cli import ABORTED, DONE, REFUSED, UNSETTLED, Cli
from .daemon import PATIENCE_S, Daemon, assert_sound, wait_until
from .members import Etcd
from .traps import stop_on_removal


class Host(Daemon):
    """An agent and its guests. `kill`, `freeze` and `thaw` act on all of them."""

    def __init__(self, cluster, name, memory, address=None, flags=(), prefix=()):
        self.name = name
        self.address = address or free_address()
        self._cli = cluster.cli
        self.ended_on_purpose = False
        self._traps = contextlib.ExitStack()
        directory = cluster.directory / name
        self.state_dir = directory / "state"
        agent = self._cli.command("agent", "--name", name, "--memory", memory)
        command = [*prefix, *agent, "--listen", self.address, "--state-dir", self.state_dir, *flags]
        super().__init__(command, directory, self._cli.environment)

    def start(self):
        """Starts an agent, for the first time or again, and waits until it answers."""
        self.begin_start()
        self.wait_until_it_answers()

    def use(self, cli):
        """Its next agent is that program's."""
        self.command[self.command.index(self._cli.command()[-1])] = cli.command()[-1]
        self._cli = cli

    def begin_start(self):
        super().start()
        self.ended_on_purpose = False

    def wait_until_it_answers(self):
        wait_until(self._answers, f"the agent of {self.name}")

    def kill(self):
        self.ended_on_purpose = True
        super().kill()

    def kill_agent(self, number=signal.SIGKILL):
        """Ends the agent alone."""
        self.ended_on_purpose = True
        os.kill(self.pid, number)
        wait_until(lambda: not self.running(), f"the agent of {self.name} to end")

    def freeze_agent(self):
        os.kill(self.pid, signal.SIGSTOP)
        self._wait_until_frozen()

    def stop_at(self, point, also=()):
        """Sets a fault point, and returns a function that waits until the agent stands there.

        The processes in `also` stop in the same instant, so the test races no lease.
        """
        file = self.directory / point
        file.touch()
        for other in also:
            self._traps.callback(os.close, stop_on_removal(file, other.pid))

        def reached():
            wait_until(lambda: not file.exists(), f"{self.name} to reach '{point}'")
            self._wait_until_frozen()  # A thaw before that would be lost.

        return reached

    def show(self):
        return self._cli("host", "show", self.name)

    def show_answered(self):
        """As `show`, which gives a busy agent only 1.5 s, and then has none of its figures."""
        return wait_until(lambda: (host := self.show())["store_path"] and host, "an answer")

    def copies(self):
        """How many VMs it has a copy of, whoever owns them."""

        def figures():
            host = self.show()
            return host["vms"] is not None and host

        host = wait_until(figures, f"{self.name} to answer")
        return host["vms"] + host["vms_arriving"]

    def store_bytes(self):
        """What the arena really takes from the system."""
        return os.stat(self.show_answered()["store_path"]).st_blocks * 512

    def wait_for_frames(self, used, within_s=PATIENCE_S):
        """Waits until that many are in use and none is reserved, then recounts them."""

        def settled():
            host = self.show()
            figures = host["frames_used"], host["frames_reserved"]
            return host["state"] != "unreachable" and figures == (used, 0)

        wait_until(settled, f"{self.name} to use {used} frames and reserve none", within_s)
        self._cli("host", "check", self.name)

    def close(self):
        crashed = not self.ended_on_purpose and not self.running()
        super().close()
        self._traps.close()
        print(f"--- {self.log_path}\n{self.log()[-4000:]}")  # Shown if the test has failed.
        for log in (self.log_path, *self.state_dir.glob("*.log")):
            assert_sound(log.read_text(errors="replace"), log)
        assert not crashed, f"the agent of {self.name} ended by itself"

    def _answers(self):
        assert self.running(), self.log()
        return self._cli("host", "show", self.name, expect=None).get("pid") == self.pid


class Cluster:
    """Ends all that it started, and then fails if an agent crashed or a log shows a defect.

    `make_etcd(cluster)` may give another etcd than the usual: anything with `url`, `start`
    and `close`. The certificates exist by then.
    """

    def __init__(self, directory, make_etcd=lambda cluster: Etcd(cluster.directory / "etcd")):
        self.directory = directory
        self.certs = directory / "certs"
        self.hosts = {}
        self._closing = contextlib.ExitStack()
        directory.mkdir(parents=True)
        Cli()("certs", "init", self.certs)
        self.etcd = make_etcd(self)
        self.cli = Cli(CARAVAN_ETCD=self.etcd.url, CARAVAN_CERTS=self.certs)

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            stack.callback(self.etcd.close)
            self.etcd.start()
            self._closing = stack.pop_all()
        return self

    def __exit__(self, *_):
        self._closing.close()

    def add_host(self, name, memory="256MiB", issue=True, **options):
        """Takes Host's keywords."""
        if issue:
            self.cli("certs", "issue", self.certs, "--host", name)
        host = self.hosts[name] = Host(self, name, memory, **options)
        self._closing.callback(host.close)
        host.start()
        return host

    def add_hosts(self, *names, memory="256MiB"):
        return [self.add_host(name, memory) for name in names]

    def apply(self, scenario, *flags, source="a", destination="b"):
        """Makes a scenario's templates and guests, and returns the names of all VMs."""
        hosts = ("--source", source, "--destination", destination)
        self.cli("scenario", "apply", scenario, *hosts, *flags)
        return list(self.vms())

    def vms(self):
        return {vm["name"]: vm for vm in self.cli("vm", "list")}

    def placement(self):
        """The set of every VM's (host, state)."""
        return {(vm["host"], vm["state"]) for vm in self.vms().values()}

    def wait_for_steps(self, steps):
        """Waits until every guest has taken at least so many."""
        wait_until(lambda: all(vm["steps"] >= steps for vm in self.vms().values()), "the workloads")

    def begin(self, *command):
        """Starts a `drain` or `migrate`, and returns the migration's id."""
        return self.cli(*command, "--detach")["id"]

    def migration(self, id):
        return self.cli("migration", "show", id)

    def wait_for_migration(self, id, condition):
        """Returns the first status that meets `condition`, and fails if it ends otherwise."""

        def met():
            status = self.migration(id)
            if condition(status):
                return status
            assert status["state"] not in ("committed", "aborted", "refused"), status

        # The migration does not wait for the test, so this never backs off.
        return wait_until(met, f"migration {id} to get there", longest_pause_s=0)

    def begin_slow_drain(self, *flags, bandwidth="2mbit"):
        """Drains `a` to `b`, and returns the id once frames flow. A herd takes over a minute."""
        id = self.begin("drain", "a", "--to", "b", "--bandwidth", bandwidth, *flags)
        self.wait_for_migration(id, lambda status: status["wire_bytes"] > 128 * 1024)
        return id

    def outcome(self, id):
        """Waits for a migration to end, and returns its last status."""

        def ended():
            status = self.cli("migration", "watch", id, expect=(DONE, REFUSED, ABORTED, UNSETTLED))
            if status["state"] == "unconfirmed":  # The watch gives up on that after a second.
                return None
            assert status["state"] in ("committed", "aborted", "refused"), status
            return status

        return wait_until(ended, f"migration {id} to end")

    def snapshot(self):
        """Saves etcd's data, and returns the file."""
        path = self.directory / f"{len(list(self.directory.glob('*.snapshot')))}.snapshot"
        self.cli("etcd", "snapshot", path)
        return path

    def restore(self, snapshot=None, disks_lost=False):
        """Starts etcd again with that snapshot, or with empty disks. No agent is touched."""
        for member in self.etcd:
            member.close() if disks_lost or not snapshot else member.kill()
        for member in self.etcd if snapshot else ():
            member.take_snapshot_back(snapshot)
        self.etcd.start()

    def awaited(self):
        return self.cli("etcd", "recovery")["awaited"]

    def await_recovery(self, but=()):
        """Waits until the registry has heard from every host, and awaits only those."""

        def recovered():
            known = {host["name"] for host in self.cli("host", "list")}
            live = {name for name, host in self.hosts.items() if host.running()} - set(but)
            return live <= known and self.awaited() == sorted(but)

        wait_until(recovered, f"the recovery to await only {sorted(but)}")

    def each(self, function, items):
        """`function` of each item, a few at a time: for one command a VM."""
        with ThreadPoolExecutor(4) as pool:
            return dict(zip(items, pool.map(function, items)))

    def inventory(self):
        """All that a command which fails must leave alone, while no guest is splitting pages."""
        return (
            [(h["name"], h["state"], h["frames_used"]) for h in self.cli("host", "list")],
            [(vm["name"], vm["host"], vm["state"], vm["pid"]) for vm in self.vms().values()],
            self.cli("template", "list"),
        )

    def assert_no_leaks(self):
        """Deletes every VM and template. Every host must then give back all of its memory."""
        for host in self.hosts:
            self.cli("host", "check", host)
        if names := list(self.vms()):
            self.cli("vm", "delete", *names)
        for host in self.hosts.values():
            for template in host.show_answered()["templates"]:
                if template["held"]:
                    self.cli("template", "delete", template["name"], "--host", host.name, "--force")
        for host in self.hosts.values():
            host.wait_for_frames(0)
            wait_until(lambda: host.store_bytes() == 0, f"{host.name} to give its memory back")
