"""For certificates and the operator's other tools."""

import shutil
import signal
from pathlib import Path
from time import sleep

from lab import Lab, resp, wait


class Fleet(Lab):
    """Each host has a folder with only its own three files.
    `people` maps names to "operator" or "viewer"."""

    def __init__(self, hosts, people={}, **options):
        super().__init__({host: "128MiB" for host in hosts}, start=False, **options)
        self.people = people

    def __enter__(self):
        super().__enter__()
        try:
            self.certs = self.dir / "certs"
            for name, role in self.people.items():
                self.cli("certs", "issue", self.certs, f"--{role}", name)
            for host in self.mem:
                (self.dir / f"certs-{host}").mkdir()
                self.install(host)
                self.env.setdefault(host, {})["CARAVAN_CERTS"] = str(self.dir / f"certs-{host}")
            self.start_all()
        except BaseException:
            self.__exit__()
            raise
        return self

    def stop_etcd(self):
        self.etcd.kill()
        self.etcd.wait()

    def install(self, host):
        for file in ("ca.crt", f"host-{host}.crt", f"host-{host}.key"):
            shutil.copy(self.certs / file, self.dir / f"certs-{host}")

    def folder(self, name):
        return (
            self.certs
            if name == "operator"
            else self.certs / f"{self.people.get(name, 'operator')}-{name}"
        )

    def say(self, *words, **options):
        """Runs a command and shows it. Gives its exit code and all that it printed."""
        done = self.run(*words, **options)
        text = " ".join((done.stdout + done.stderr).decode().replace(f"{self.dir}/", "").split())
        print("$ caravan", *words, f"-> {done.returncode}: {text[:420]}", flush=True)
        return done.returncode, text

    def state(self, host):
        return (self.json("host", "show", host) or {}).get("state")

    def stop(self, host):
        self.agents[host].terminate()
        self.agents[host].wait()

    def restart(self, *hosts):
        for host in hosts:
            self.stop(host)
            self.start(host)
        for host in hosts:
            assert wait(
                lambda: (self.json("host", "show", host) or {}).get("pid") == self.agents[host].pid,
                30,
            ), f"{host} did not start"

    def power_off(self, host):
        self.signal(host, 9)
        sleep(0.1)
        self.signal(host, 9)
        self.agents[host].wait()

    def add_vms(self, host, *names, size="4MiB"):
        self.cli("template", "create", "t", "--host", host, "--size", size)
        for name in names:
            self.cli("vm", "create", name, "--host", host, "--template", "t")

    def processes(self, host):
        """The VMs that have a process in that host's namespace, and their pids."""
        found = {}
        for pid in self.pids(host):
            try:
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            except OSError:
                continue
            if "--vm" in words:
                found[words[words.index("--vm") + 1]] = pid
        return found

    def snapshot(self):
        self.cli("etcd", "snapshot", self.dir / "snapshot")
        return self.dir / "snapshot"

    def restore(self, snapshot):
        self.etcd.terminate()
        self.etcd.wait()
        shutil.rmtree(self.dir / "etcd")
        self.cli(
            "etcd",
            "restore",
            snapshot,
            "--name",
            "one",
            "--members",
            f"one={self.ip['ctl']}:2380",
            "--data-dir",
            self.dir / "etcd",
        )
        self.start_etcd()
        assert wait(
            lambda: self.run("etcd", "status").returncode == 0 or self.json("host", "list"), 30
        ), "etcd did not come back"

    def strand_copy(self, source, destination):
        """Leaves the source's VMs in quarantine there: the destination is cut off between its
        list and its word, and the drain is cancelled."""
        self.arm(destination, "confirmed")
        migration = self.begin("drain", source, "--to", destination)
        assert wait(
            lambda: self.stopped(destination), 20, 0.005
        ), "the destination did not reach its list"
        self.cut(source, destination)
        self.cut("ctl", destination)
        self.agents[destination].send_signal(signal.SIGCONT)
        sleep(3)
        self.run("migration", "cancel", migration)
        assert wait(
            lambda: self.json("host", "show", source).get("vms_set_aside"), 20
        ), "no copy went into quarantine"
        return migration


def answers(address):
    try:
        return resp(address, "PING") == b"+PONG"
    except OSError:
        return False
