"""Shows that the judge accepts a sound record, and rejects a planted lie for each promise
that it judges."""

import copy
import itertools
import math
import random
import zlib

from clients import encode
from judge import judge
from judge_clients import conflicts
from record import HOSTS, IP, Record, Request

VMS, PAGES, CAP = ("v0", "v1"), 32, 1000
MOVED_AT = 20  # The drain from a to b begins at 10. All is at rest at 39.


def address(vm, host):
    return f"{IP[host]}:{2000 + int(vm[1])}"


class Sample:
    """A small sound record, for a plant to spoil: two clones move from a to b, and `v2`
    stays on c."""

    def __init__(self):
        self.events, self.requests, self.lateness = [], [], []
        self.status = {
            "id": "m",
            "state": "committed",
            "reason": "",
            "vms": list(VMS),
            "committed_vms": list(VMS),
            "seconds": 10,
            "pages_verified": 2 * PAGES,
            "stall_ms": {"max": 5},
            "shared_frames_resent": 0,
            "shared_frames_sent": 9,
            "private_pages_sent": 0,
            "faults": 0,
            "fault_requests": 0,
            "mismatches": [],
            "suspect_vms": [],
            "wire_bytes": 10**6,
            "footprint_bytes": 10**5,
            "waits_for": "nothing",
            "remaining_bytes": 0,
            "guests": [],
        }
        self.add("plan", 0, kind="plain", cap=CAP)
        self.add("template", 0, name="web", checksums=list(range(PAGES)))
        for vm in (*VMS, "v2"):
            self.add("vm", 0, name=vm, template="web", pages=PAGES, resident=vm == "v2")
            self.serve(vm)
        self.before, self.after = self.inspect(1, "a"), self.inspect(41, "b")
        for vm in VMS:
            self.dump(vm, f"{vm}.0.f.399")
        homes = {"v0": "a", "v1": "a", "v2": "c"}
        self.episode = self.add(
            "episode", 9, homes=homes, paused=[], link={"rtt_ms": 0}, filled=None
        )
        self.move = self.add(
            "move",
            10,
            id="m",
            source="a",
            destination="b",
            vms=list(VMS),
            staying=[],
            each=False,
            drain=True,
            mode="auto",
            mbit=10,
            resume_within=None,
            timeout=None,
            max_stall=None,
        )
        self.drain = self.command(10, ["drain"], self.status, source="a", end=MOVED_AT + 0.1)
        for moment, host, name in (
            (10, "a", "admitting"),
            (10.1, "a", "copying"),
            (19.9, "a", "committing"),
            (19.95, "b", "confirming"),
        ):
            self.add("point", moment, host=host, name=name)
        places = {"v0": "b", "v1": "b", "v2": "c"}
        vms = [
            {"name": vm, "host": host, "state": "running", "address": address(vm, host), "note": ""}
            for vm, host in places.items()
        ]
        self.rest = self.add(
            "rest",
            39,
            end=40,
            settled=True,
            vms=vms,
            hosts=copy.deepcopy(self.after["hosts"]),
            migrations=[],
        )
        for moment, host in itertools.product(range(41), HOSTS):
            self.add(
                "sample",
                moment + 0.5,
                host=host,
                used=0,
                reserved=0,
                peak=0,
                real=0,
                leaked=0,
                waiting=0,
                etcd=1,
            )

    def add(self, event, moment, **facts):
        self.events.append({"event": event, "t": moment} | facts)
        return self.events[-1]

    def command(self, moment, words, value, code=0, **tags):
        facts = {
            "end": moment + 0.1,
            "words": words,
            "value": value,
            "code": code,
            "hung": False,
            "killed": False,
            "said": "",
        }
        return self.add("command", moment, **facts | tags)

    def fault(self, kind, host, start, end, **facts):
        self.add(
            "fault",
            start,
            struck=start,
            end=end,
            kind=kind,
            host=host,
            peer="a",
            point=None,
            folder="kept",
            **facts,
        )

    def request(self, vm, verb, value, moment, host, outcome="ok", client="r", lasts=0.001):
        self.requests.append(
            Request(
                vm, client, verb, 0, value, moment, moment + lasts, outcome, address(vm, host), "-"
            )
        )

    def serve(self, vm, moved_at=MOVED_AT):
        self.requests = [each for each in self.requests if each.vm != vm]
        for tick in range(400):
            host = "c" if vm == "v2" else "b" if tick / 10 >= moved_at else "a"
            self.request(vm, "SET", f"{vm}.0.f.{tick}", tick / 10, host, client="f")
            self.request(vm, "GET", f"{vm}.0.f.{tick}", tick / 10 + 0.01, host)

    def silence(self, vm, start, end):
        self.requests = [
            each for each in self.requests if each.vm != vm or not start <= each.start < end
        ]

    def inspect(self, moment, home):
        vms = {
            vm: {
                "host": home,
                **{key: list(range(PAGES)) for key in ("checksums", "frames", "twin")},
            }
            for vm in VMS
        }
        hosts = [
            {
                "name": host,
                "state": "ready",
                "frames_used": PAGES * (host == home),
                "frames_reserved": 0,
                "templates": [],
                "vms": 2 * (host == home) + (host == "c"),
                "vms_in_doubt": 0,
                "vms_arriving": 0,
                "vms_set_aside": [],
            }
            for host in HOSTS
        ]
        return self.add("inspection", moment, vms=vms, hosts=hosts)

    def dump(self, vm, value):
        self.after["vms"][vm]["checksums"][0] = zlib.crc32(encode(value))

    def lend(self, vm, start, end):
        self.requests = [
            each._replace(address=address(vm, "b"))
            if each.vm == vm and start < each.start < end
            else each
            for each in self.requests
        ]

    def lose(self, vm, moment):
        self.silence(vm, moment, 99)
        next(each for each in self.rest["vms"] if each["name"] == vm).update(
            state="lost", address=""
        )

    def abort(self, state="aborted"):
        self.status.update(state=state, reason="it failed", committed_vms=[])
        self.drain["code"] = 4 if state == "aborted" else 3
        for vm in VMS:
            self.serve(vm, math.inf)

    def samples(self, host, start, end, **figures):
        for each in self.events:
            if each["event"] == "sample" and each["host"] == host and start < each["t"] < end:
                each.update(figures)

    def violations(self):
        record = Record(
            self.events, sorted(self.requests, key=lambda each: each.end), self.lateness
        )
        return {
            finding.promise for finding in judge(record).findings.values() if not finding.machine
        }


def part_the_frames(sample):
    sample.after["vms"]["v1"]["frames"] = [frame + 100 for frame in range(PAGES)]


def bounce(sample):
    for hop in range(20):
        sample.request(
            "v0", "SET", f"v0.0.g.{hop}", 15.02 + hop / 500, "ab"[hop % 2], "moved", client="g"
        )


def kill_on_destination(sample, moment):
    sample.fault("guest_kill", "b", moment, moment + 7, vm="v0")
    sample.lose("v0", moment)


def crash_after_leave(sample, *points):
    sample.abort()
    for name in ("proposing", *points):
        sample.add("point", 19.92, host="b", name=name)
    sample.fault("host_kill", "a", 19.94, 23)
    sample.lose("v0", 19.94)


def crash_beside_another_move(sample):
    sample.abort()
    sample.fault("host_kill", "a", 12, 23)
    sample.add("point", 15, host="b", name="proposing")
    sample.lose("v0", 12)


def kill_at_home_while_lent(sample):
    sample.lend("v0", 12, 17)
    sample.fault("guest_kill", "a", 15, 15.5, vm="v0")


def lose_while_lent(sample):
    sample.abort()
    kill_at_home_while_lent(sample)
    sample.lose("v0", 17)


def part_while_lent(sample):
    sample.serve("v1", math.inf)
    kill_at_home_while_lent(sample)


def reuse_address(sample, moment):
    sample.command(
        moment, ["vm", "list"], [{"name": "v9", "state": "running", "address": address("v0", "a")}]
    )


PLANTS = [
    (1, lambda s: s.after["vms"]["v0"]["checksums"].__setitem__(20, 7)),
    (1, lambda s: s.dump("v0", "v0.0.f.398")),
    (1, lambda s: s.dump("v0", "v1.0.f.399")),
    (2, lambda s: s.request("v0", "GET", "v1.0.f.150", 15.05, "a")),
    (2, lambda s: s.request("v0", "GET", "garbage", 15.05, "a")),
    (3, lambda s: s.request("v0", "GET", "v0.0.f.199", 20.05, "b")),
    (3, lambda s: s.request("v0", "SET", "v0.0.g.1", 15.005, "a", client="g")),
    (3, lambda s: s.request("v0", "GET", "v0.0.f.300", 15.05, "a")),
    (
        4,
        lambda s: (
            s.request("v0", "SET", "v0.0.g.1", 15.02, "a", "moved"),
            s.request("v0", "GET", "v0.0.g.1", 15.05, "a"),
        ),
    ),
    (5, lambda s: s.request("v0", "GET", "v0.0.f.395", 39.55, "a")),
    (6, lambda s: (s.fault("host_kill", "b", 12, 13), s.abort(), s.silence("v0", 12, 99))),
    (6, lambda s: kill_on_destination(s, 17)),
    (6, crash_after_leave),
    (6, lambda s: (crash_after_leave(s, "won"), s.fault("agent_freeze", "c", 19.9, 20.2))),
    (6, lambda s: (crash_after_leave(s, "won"), s.fault("cut", "b", 11, 11.3))),
    (6, lambda s: (crash_after_leave(s, "won"), s.fault("no_etcd", "b", 20, 25))),
    (6, lambda s: (lose_while_lent(s), s.fault("agent_freeze", "c", 11, 11.3))),
    (6, lambda s: (lose_while_lent(s), s.fault("host_kill", "b", 17, 18))),
    (6, lambda s: (s.silence("v2", 30, 99), s.samples("c", 29, 41, waiting=1))),
    (6, lambda s: (s.lose("v2", 30), s.samples("c", 29, 41, waiting=1, used=CAP))),
    (7, lambda s: (s.fault("guest_freeze", "b", 11, 18, vm="v0"), s.silence("v0", 11, 18))),
    (8, lambda s: (s.fault("trickle", "b", 11, 14), s.silence("v0", 11, 12.5))),
    (9, lambda s: (s.fault("agent_kill", "c", 11, 14), s.silence("v2", 11, 13))),
    (9, lambda s: (s.silence("v2", 12, 30), s.samples("c", 11, 31, waiting=1))),
    (
        9,
        lambda s: (
            s.silence("v2", 12, 32),
            s.lateness.extend((tick / 10, tick / 10 + 0.05) for tick in range(120, 320)),
        ),
    ),
    (10, lambda s: s.silence("v0", 11, 17)),
    (11, lambda s: s.rest.update(settled=False)),
    (12, lambda s: (s.fault("cut", "b", 11, 14), s.abort())),
    (13, lambda s: (s.abort(), s.samples("b", 11, 33, used=30))),
    (14, lambda s: s.after["hosts"][0].update(frames_used=5)),
    (15, lambda s: s.samples("b", 11, 12, peak=CAP + 1)),
    (16, lambda s: s.abort("refused")),
    (17, lambda s: s.status.update(shared_frames_resent=1)),
    (18, part_the_frames),
    (19, part_the_frames),
    (20, lambda s: s.serve("v1", math.inf)),
    (20, part_while_lent),
    (21, lambda s: kill_on_destination(s, 17)),
    (21, lambda s: (s.fault("power_off", "a", 21, 22), s.silence("v0", 21, 99))),
    (22, lambda s: s.command(30, ["migration", "list"], [s.status | {"committed_vms": ["v0"]}])),
    (23, lambda s: s.command(15, ["vm", "list"], [s.rest["vms"][0] | {"state": "lost"}])),
    (24, lambda s: s.status.update(pages_verified=0)),
    (25, lambda s: s.silence("v0", 11, 13)),
    (25, lambda s: s.status.update(stall_ms={"max": 3000})),
    (26, lambda s: s.request("v0", "GET", "-", 30, "a", "refused")),
    (
        26,
        lambda s: [s.request("v0", "GET", "-", 30 + tick / 2, "a", "unknown") for tick in range(4)],
    ),
    (26, lambda s: s.request("v0", "GET", "-", 30, "a", "moved", lasts=5)),
    (26, lambda s: s.request("v0", "GET", "-", 70, "a", "unknown", lasts=20)),
    (27, bounce),
    (28, lambda s: reuse_address(s, 600)),
    (28, lambda s: s.command(15, ["vm", "list"], [s.rest["vms"][0] | {"name": "v1"}])),
    (29, lambda s: s.command(15, ["migration", "cancel", "m"], {})),
    (30, lambda s: s.status.update(wire_bytes=10**8)),
    (31, lambda s: s.episode.update(paused=["v0"])),
    (32, lambda s: s.add("meddled", 15, end=15.1, vm="v0", code=0)),
    (33, lambda s: s.add("dry_run", 5, hosts=[{"state": "cordoned"}])),
    (34, lambda s: s.add("exit", 15, node="b", status=-6, caused=False)),
    (34, lambda s: (s.abort(), s.status.update(reason="the process of VM v0 died on b"))),
    (35, lambda s: s.command(15, ["host", "list"], None)),
    (
        36,
        lambda s: (
            s.fault("host_kill", "c", 11, 12),
            s.before["hosts"][2]["templates"].append(
                {"name": "web", "on_disk": True, "held": False}
            ),
        ),
    ),
]
EXCUSED = [
    (
        1,
        lambda s: (
            s.request("v0", "SET", "v0.0.g.1", 39, "b", "unknown", client="g"),
            s.dump("v0", "v0.0.g.1"),
        ),
    ),
    (6, lambda s: kill_on_destination(s, 21)),
    (6, crash_beside_another_move),
    (6, lambda s: (crash_after_leave(s), s.fault("no_etcd", "b", 19, 25))),
    (6, lambda s: (lose_while_lent(s), s.fault("agent_kill", "a", 16, 17))),
    (6, lambda s: (s.silence("v2", 30, 99), s.samples("c", 29, 41, waiting=1, used=CAP))),
    (9, lambda s: (s.silence("v2", 12, 30), s.samples("c", 11, 31, waiting=1, used=CAP))),
    (9, lambda s: (s.silence("v2", 12, 32), s.lateness.append((12, 32)))),
    (20, lambda s: (part_while_lent(s), s.fault("agent_kill", "a", 16, 17))),
    (
        26,
        lambda s: (
            s.fault("host_freeze", "a", 30, 35),
            s.request("v0", "GET", "-", 30, "a", "moved", lasts=5),
        ),
    ),
    (28, lambda s: reuse_address(s, 700)),
    (10, lambda s: (s.silence("v0", 11, 17), s.lateness.append((12, 14)))),
    (10, lambda s: (s.fault("host_freeze", "a", 11, 17), s.silence("v0", 11, 17))),
    (6, lambda s: (s.fault("host_kill", "a", 12, 13), s.abort(), s.silence("v0", 12, 99))),
    (
        8,
        lambda s: (
            s.fault("agent_kill", "a", 11, 11.4),
            s.fault("cut", "b", 11, 14),
            s.silence("v0", 11, 13),
        ),
    ),
    (
        34,
        lambda s: (
            s.fault("agent_freeze", "b", 11, 19),
            s.abort(),
            s.status.update(reason="the process of VM v0 died on b"),
        ),
    ),
]


def is_linearizable(requests, value="first"):
    """By trying every order."""
    if all(each.outcome == "unknown" for each in requests):
        return True
    deadline = min(each.end for each in requests if each.outcome == "ok")
    return any(
        is_linearizable([other for other in requests if other is not each], each.value)
        for each in requests
        if each.start < deadline and (each.verb == "SET" or each.value == value)
    )


def compare_with_search(rng):
    def request(verb, value, outcome="ok"):
        start = rng.uniform(0, 5)
        return Request("v", "c", verb, 0, value, start, start + rng.uniform(0, 2), outcome, "", "")

    writes = [
        request("SET", str(number), rng.choice(("ok", "ok", "unknown"))) for number in range(3)
    ]
    requests = writes + [
        request("GET", rng.choice(("first", "0", "1", "2"))) for _ in range(rng.randint(1, 3))
    ]
    first = request("SET", "first")._replace(start=-2, end=-1)
    assert is_linearizable(requests) == (not list(conflicts([first, *requests]))), requests


def violations_after(plant):
    sample = Sample()
    plant(sample)
    return sample.violations()


def main():
    assert not Sample().violations(), Sample().violations()
    for promise, plant in PLANTS:
        assert promise in violations_after(plant), f"the judge missed a plant of promise {promise}"
    for promise, plant in EXCUSED:
        assert promise not in violations_after(plant), f"the judge did not excuse promise {promise}"
    rng = random.Random(1)
    for _ in range(5000):
        compare_with_search(rng)
    print(
        f"Self-test: the judge rejects {len(PLANTS)} planted records, and agrees with a "
        "search on 5,000 histories."
    )


if __name__ == "__main__":
    main()
