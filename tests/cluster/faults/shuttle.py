"""Drains guests to and fro on real machines, while somebody else breaks them.

    cd tests/cluster && python3 -m faults.shuttle --etcd URLS --certs DIR --seconds 600

It takes over a cluster that is there already, and DELETES every VM and template on it. It prints a
line of JSON for each drain, and fails at the first broken promise. Not knowing the faults, it
leaves the deadlines to the reader: hold each line's `silence_s` against what was done at that time.
"""

import argparse
import contextlib
import itertools
import json
import math
import random
import tempfile
import time
from pathlib import Path

import redis
from harness import Cli, Cluster, wait_until
from harness.cli import CommandFailed

from .catalogue import MODES, NO_RESUMING
from .guests import Guests
from .history import longest_silence
from .reports import assert_exit_true

_DRAINS_A_GENERATION = 8
_RESUMING = 2 / 3  # Of the drains, the share that outlive a lost link, as they do by default.


class Remote(Cluster):
    """A cluster that this process did not start, and whose parts come and go."""

    def __init__(self, cli, directory):
        self.cli = cli
        self.directory = directory

    def when_whole(self, action):
        """Returns `action(hosts)`, from a time when every host answered before and after."""

        def attempt():
            with contextlib.suppress(CommandFailed):
                if hosts := self._agents():
                    result = action(hosts)
                    return self._agents() == hosts and [result]

        return wait_until(attempt, "the cluster to be whole")[0]

    def settled_vms(self):
        """Once none is migrating, and none is only out of sight. Also each host's agent."""

        def attempt():
            vms, agents = self.when_whole(lambda hosts: (self.vms(), hosts))
            unsure = (vm["state"] in ("migrating", "unknown") for vm in vms.values())
            return not any(unsure) and (vms, agents)

        return wait_until(attempt, "every VM to be out of its migration")

    def empty(self):
        """Deletes everything. Each host must then have no frame in use or reserved."""

        def delete(hosts):
            if names := list(self.vms()):
                self.cli("vm", "delete", "--force", *names)
            for template in self.cli("template", "list"):
                if template["held"]:
                    copy = (template["name"], "--host", template["host"])
                    self.cli("template", "delete", *copy, "--force")
            for host in hosts:
                self.cli("host", "uncordon", host)
            figures = self.cli("host", "list")
            return not any(host["frames_used"] or host["frames_reserved"] for host in figures)

        wait_until(lambda: self.when_whole(delete), "every frame to be free")

    def _agents(self):
        hosts = self.cli("host", "list")
        if all(host["state"] != "unreachable" for host in hosts):
            return {host["name"]: host["pid"] for host in hosts}


class Generation:
    """Three guests, from their making until one of them dies or they have moved enough."""

    def __init__(self, cluster, number, bandwidth):
        self._cluster = cluster
        self._bandwidth = bandwidth
        self._names = [f"shuttle-{number}-{each}" for each in range(3)]
        self._guests = Guests(cluster, seed=number)

    def live(self):
        witnesses, twins = self._guests.witnesses, 0
        # A fault may end the generation early, but its clients' record is judged all the same.
        with contextlib.suppress(CommandFailed, redis.ConnectionError, Interrupted):
            self._make()
            for _ in range(_DRAINS_A_GENERATION):
                self._drain()
            for names in self._by_host():
                self._guests.assert_like_twins(names)
                twins += len(names)
        witnesses.assert_consistent(further_loans=lambda name: math.inf)  # Only the logs know.
        _report(requests=witnesses.requests(), twins=twins)

    def _make(self):
        _, self._agents = self._cluster.settled_vms()
        host = random.choice(list(self._agents))
        self._guests.hold("web", host)
        for name in self._names:
            self._guests.create(name, host, "web")

    def _by_host(self):
        vms = sorted(self._cluster.settled_vms()[0].values(), key=lambda vm: vm["host"])
        groups = itertools.groupby(vms, lambda vm: vm["host"])
        return [[vm["name"] for vm in group] for _, group in groups]

    def _drain(self):
        cluster, mode = self._cluster, random.choice(list(MODES))
        before, agents = cluster.settled_vms()
        source = before[random.choice(self._names)]["host"]
        destination = random.choice([host for host in agents if host != source])
        started_at = time.monotonic()
        flags = ("--to", destination, "--bandwidth", self._bandwidth, *MODES[mode])
        resumes = random.random() < _RESUMING
        flags += () if resumes else NO_RESUMING
        command = cluster.cli.run("drain", source, *flags, "-o", "json", expect=None)
        code, status = command.returncode, json.loads(command.stdout)

        vms, agents_after = cluster.settled_vms()
        group = [name for name, vm in before.items() if vm["host"] == source]
        owners = {vms[name]["host"] for name in group}
        assert len(owners) == 1 or mode == "each", f"P8: the group is on {owners}"
        assert_exit_true(code, status, source, group, vms)
        lost = [name for name, vm in vms.items() if vm["state"] == "lost"]
        for name in lost:
            host = vms[name]["host"]
            assert agents_after[host] != self._agents[host], f"{name} is lost, and {host} is not"
        self._agents = agents

        self._guests.witnesses.learn(vms.values())
        silence = self._silence(started_at, [name for name in vms if name not in lost])
        told = {key: status.get(key) for key in ("state", "reason", "error")} | {"exit": code}
        told |= {"resumes": resumes}
        _report(source=source, to=destination, mode=mode, **told, lost=len(lost), silence_s=silence)
        if lost:
            raise Interrupted
        cluster.when_whole(lambda _: cluster.cli("host", "uncordon", source))

    def _silence(self, since, names):
        now = time.monotonic()
        histories = (self._guests.witnesses[name].history() for name in names)
        return round(max((longest_silence(each, since, now) for each in histories), default=0), 2)


class Interrupted(Exception):
    pass


def _report(**fields):
    print(json.dumps({"at": round(time.time(), 1), **fields}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--etcd", required=True)
    parser.add_argument("--certs", required=True)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--bandwidth", default="30mbit", help="slow, so that faults meet drains")
    options = parser.parse_args()
    end = time.monotonic() + options.seconds
    with tempfile.TemporaryDirectory() as directory:
        cli = Cli(CARAVAN_ETCD=options.etcd, CARAVAN_CERTS=options.certs)
        cluster = Remote(cli, Path(directory))
        for number in itertools.count():
            cluster.empty()
            if time.monotonic() > end:
                return
            Generation(cluster, number, options.bandwidth).live()


if __name__ == "__main__":
    main()
