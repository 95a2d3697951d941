"""Rolls on random sites, beside a second operator who deletes, moves, cordons, retries and cancels.

A seed decides the site and the operator's dice, but not how the roll's steps fall between the
operator's. So each judge holds for every order. CARAVAN_ROLLS=FIRST-LAST runs other seeds.
"""

import itertools
import os
import random
import re
from collections import Counter

import pytest
from harness import ABORTED, BAD_INPUT, DONE, FAILED, REFUSED, UNSETTLED, wait_until

FIRST, LAST = map(int, os.environ.get("CARAVAN_ROLLS", "1-12").split("-"))
IDLE = ("--writes-per-s", 0, "--reads-per-s", 0)
MOVING = ("draining", "refilling")
OUT_OF_SERVICE = (*MOVING, "servicing", "returning", "interrupted")
STUCK = ("failed", "interrupted", "skipped")
ENDED = ("done", "cancelled")
MISSED = (DONE, FAILED, BAD_INPUT, REFUSED, ABORTED, UNSETTLED)  # The roll may have come first.


class Hooks:
    """Each hook stands until the test gives it its exit code."""

    def __init__(self, directory):
        self._directory = directory
        directory.mkdir()
        self.command = (
            f'run={directory}/$1.$$; touch "$run.began"; '
            'until test -s "$run.code"; do sleep 0.02; done; exit "$(cat "$run.code")"'
        )

    def standing(self):
        began = sorted(self._directory.glob("*.began"))
        return [run for run in began if not run.with_suffix(".code").exists()]

    def end(self, run, code):
        run.with_suffix(".code").write_text(str(code))

    def counts(self):
        return Counter(self.host_of(run) for run in self._directory.glob("*.began"))

    @staticmethod
    def host_of(run):
        return run.name.partition(".")[0]


class Trial:
    def __init__(self, cluster, fleet, seed):
        self.cluster, self.cli, self.fleet = cluster, cluster.cli, fleet
        self.dice = random.Random(seed)
        self.hooks = Hooks(cluster.directory / "runs")
        self.hosts = [f"oslo{i}" for i in range(self.dice.randint(3, 6))]
        self.parallel = self.dice.randint(1, 2)
        self.unavailable = self.parallel + self.dice.randint(0, 1)
        self.homes = {}  # Of the site's VMs, until the operator moves one.
        self.moved, self.strangers = set(), set()
        self.cordoned, self.accepted, self.serviced = set(), set(), set()
        self.retries = Counter()
        self.own_migrations = []

    def build(self):
        self.cluster.add_host("bergen", "32MiB", flags=("--label", "site=bergen"))
        self.cli("template", "create", "web", "--host", "bergen", "--size", "1MiB")
        for host in self.hosts:
            memory, most = self.dice.choice([("3MiB", 3), ("8MiB", 4), ("32MiB", 4)])
            self.cluster.add_host(host, memory, flags=("--label", "site=oslo"))
            for number in range(self.dice.randint(0, most)):
                self.create(f"{host}-{number}", host)
                self.homes[f"{host}-{number}"] = host

    def create(self, name, host):
        self.cli("vm", "create", name, "--host", host, "--template", "web", *IDLE)

    def start_runner(self):
        self.runner = self.fleet.start(
            *("roll", "--selector", "site=oslo", "--no-restart", "--exec", self.hooks.command),
            *("--max-parallel", self.parallel, "--max-unavailable", self.unavailable),
            *("--max-failures", 1, "--retries", 2, "--backoff", "100ms", "--bandwidth", "40mbit"),
        )
        wait_until(lambda: self.fleet.status().get("id"), "the roll to begin")

    def look(self):
        """The roll, which is within its limits. Accepting a host does not wait for room."""
        roll = self.fleet.status()
        steps = {host["name"]: host["step"] for host in roll["hosts"]}
        assert sum(step in MOVING for step in steps.values()) <= self.parallel, roll
        out = {host for host, step in steps.items() if step in OUT_OF_SERVICE}
        assert len(out - self.accepted) <= self.unavailable, roll
        return roll | {"steps": steps}

    def wait_for_an_opening(self, in_a_move):
        def opening():
            roll = self.look()
            moving = in_a_move and set(MOVING) & set(roll["steps"].values())
            return (moving or self.hooks.standing() or not self.runner.running()) and roll

        return wait_until(opening, "a hook, or the roll's end")

    def end_a_hook(self, failures):
        """Its host is empty and takes nothing, and no more hooks run than hosts may be out."""
        standing = self.hooks.standing()
        assert len(standing) <= self.unavailable
        if not standing:
            return
        run = self.dice.choice(standing)
        host = self.cluster.hosts[Hooks.host_of(run)]
        assert (host.show()["state"], host.copies()) == ("cordoned", 0), host.name
        code = int(self.dice.random() < failures)
        if code == 0:
            self.serviced.add(host.name)
        self.hooks.end(run, code)

    # What the second operator does.

    def delete(self, _):
        name = self.dice.choice(sorted(self.homes) or ["nobody"])
        if self.cli.run("vm", "delete", name, expect=MISSED).returncode != DONE:
            return
        del self.homes[name]
        if self.dice.random() < 0.5:
            self.create(name, "bergen")
            self.strangers.add(name)

    def move(self, _):
        name = self.dice.choice(sorted(self.homes) or ["nobody"])
        to = self.dice.choice(self.hosts)
        migration = self.cli("migrate", name, "--to", to, "--detach", expect=MISSED)
        if "id" in migration and migration["state"] != "refused":
            self.own_migrations.append(migration["id"])
            self.moved.add(name)

    def cordon(self, _):
        host = self.dice.choice(self.hosts)
        self.cli("host", "cordon", host)
        self.cordoned.add(host)

    def mend(self, roll):
        for host in (host for host, step in roll["steps"].items() if step in STUCK):
            if self.dice.random() < 0.7:
                self.cli("fleet", "retry", host)
                self.retries[host] += 1
            else:
                self.accepted.add(host)
                self.cli("fleet", "accept", host)

    def pause(self, _):
        if self.cli.run("fleet", "pause", expect=(DONE, FAILED)).returncode != DONE:
            return
        waiting = {host for host, step in self.look()["steps"].items() if step == "pending"}
        self.end_a_hook(failures=0)
        assert {self.look()["steps"][host] for host in waiting} <= {"pending"}
        self.cli.run("fleet", "resume", "--detach", expect=(DONE, FAILED))

    def kill_runner(self, _):
        self.runner.kill()
        for run in self.hooks.standing():
            self.hooks.end(run, 0)
        if self.look()["state"] not in ENDED:
            self.runner = self.fleet.start("resume")

    def cancel(self, _):
        cancel = self.fleet.start("cancel")

        def ended():
            self.end_a_hook(failures=0)
            return not cancel.running()

        wait_until(ended, "the cancel to end")
        state = self.look()["state"]
        assert (cancel.exit_code(), state) in ((DONE, "cancelled"), (FAILED, "done"))
        going = [m for m in self.cli("migration", "list") if m["id"] not in self.own_migrations]
        assert {m["state"] for m in going} <= {"committed", "aborted", "refused"}, going

    def run(self):
        deeds = [self.delete, self.move, self.cordon, self.mend, self.pause, self.kill_runner]
        meddling = self.dice.choices(deeds, [4, 4, 2, 3, 1, 1], k=self.dice.randint(2, 8))
        if self.dice.random() < 0.3:
            meddling.append(self.cancel)
        self.start_runner()
        for deed in meddling:
            deed(self.wait_for_an_opening(in_a_move=self.dice.random() < 0.5))
            if self.dice.random() < 0.7:
                self.end_a_hook(failures=0.25)
        for resumes in itertools.count():
            while self.runner.running():
                self.wait_for_an_opening(in_a_move=False)
                self.end_a_hook(failures=0)
            roll = self.look()
            if roll["state"] in ENDED or resumes == 2:
                return roll
            self.mend(roll)
            self.runner = self.fleet.start("resume")

    # The judges of the end.

    def judge_hosts(self, roll):
        assert roll["state"] in (*ENDED, "incomplete", "halted"), roll
        assert self.runner.exit_code() != DONE or roll["state"] == "done", roll
        done = {host for host, step in roll["steps"].items() if step == "done"}
        assert done <= self.serviced | self.accepted, roll
        assert roll["state"] != "done" or done == set(self.hosts), roll
        for host, count in self.hooks.counts().items():
            assert count <= 1 + self.retries[host], f"the hook of {host} ran {count} times"
        never_begun = set(self.hosts) - set(self.hooks.counts())
        in_trouble = {host for host, step in roll["steps"].items() if step in STUCK}
        cordoned = self.fleet.hosts_that_are("cordoned")
        assert self.cordoned <= cordoned
        assert not (cordoned - self.cordoned) & (done | never_begun - in_trouble), roll

    def judge_vms(self, roll):
        for id in self.own_migrations:
            assert "cancel" not in self.cluster.outcome(id)["reason"], id
        vms = self.cluster.vms()
        assert set(vms) == set(self.homes) | self.strangers
        assert {vm["state"] for vm in vms.values()} <= {"running"}
        assert {name for name, vm in vms.items() if vm["host"] == "bergen"} == self.strangers

        def fellows(name):
            return {other for other, vm in vms.items() if vm["host"] == vms[name]["host"]}

        def is_mixed(name, ignoring=frozenset()):
            return len({self.homes[other] for other in fellows(name) - ignoring}) > 1

        text = self.cli.run("fleet", "status").stdout.decode()
        named = set(" ".join(re.findall(r"another host's VMs: (.*)\.", text)).split())
        assert named == {name for each in roll["together"] for name in each["vms"]}, (text, roll)
        assert named <= set(self.homes), (text, vms)
        for name in named:  # The operator may have made a VM at home elsewhere.
            assert is_mixed(name) or fellows(name) & self.moved, (name, text, vms)
        for name in set(self.homes) - self.moved:
            assert not is_mixed(name, self.moved) or fellows(name) & named, (name, text, vms)


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_a_roll_ends_within_its_limits_and_says_where_the_vms_are(cluster, fleet, seed):
    trial = Trial(cluster, fleet, seed)
    trial.build()
    roll = trial.run()
    trial.judge_hosts(roll)
    trial.judge_vms(roll)
