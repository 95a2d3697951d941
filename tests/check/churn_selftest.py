"""Shows that the judge of churn accepts a sound record, and rejects a planted lie for
each of its judgements."""

from churn_judge import judge
from record import IP, Record, Request

LIFE, A, B = "v0g0", f"{IP['a']}:1", f"{IP['b']}:1"


class Sample:
    """One VM is made on a at 1, is written each second, moves to b at 20, and is at rest at 90."""

    def __init__(self):
        self.events, self.requests = [], []
        self.add("plan", 0, cap=10000, clock_offset=0)
        self.creation = self.command(1, "vm create v0", makes=LIFE)
        for moment in range(2, 100):
            self.ask(moment, "SET", moment)
            self.ask(moment + 0.5, "GET", moment)
        self.status = {"id": "m", "state": "committed", "committed_vms": ["v0"], "reason": ""}
        self.command(19, "migrate v0", self.status)
        self.add("healed", 50)
        listings = {
            "vms": [self.vm()],
            "hosts": [],
            "migrations": [],
            "templates": [],
            "lives": {"v0": LIFE},
        }
        self.figures = {
            'vms{state="running"}': 1,
            'vms{state="paused"}': 0,
            "cordoned": 0,
            "etcd_up": 1,
            "frames_leaked": 0,
            "/healthz": 200,
            "/readyz": 200,
        }
        listings |= {"hosts": [self.host()], "metrics": {"b": self.figures}, "recovery": {}}
        listings["log"] = [
            dict(who="operator", action="create", what="VMs v0", migration="", time_unix_ms=1100),
            dict(who="operator", action="migrate", what="", migration="m", time_unix_ms=19100),
        ]
        self.rest = self.add("rest", 90, end=93, settled=True, checks={"a": 0}, **listings)
        self.listing(30)

    def add(self, event, t, **facts):
        self.events.append({"event": event, "t": t} | facts)
        return self.events[-1]

    def command(self, t, words, value=None, **facts):
        plain = {"end": t + 0.2, "code": 0, "hung": False, "said": "", "lives": {"v0": LIFE}}
        return self.add("command", t, words=words.split(), value=value or {}, **plain | facts)

    def vm(self, **facts):
        return {
            "name": "v0",
            "host": "b",
            "state": "running",
            "address": B,
            "note": "",
            "labels": {},
        } | facts

    def host(self, **facts):
        return {"name": "b", "state": "ready", "frames_reserved": 0} | facts

    def hosts(self, t, **facts):
        self.command(t, "host list", [self.host(**facts)])

    def rules(self, t, *names, **facts):
        self.command(t, "rule list", [{"name": name} for name in names], through="all", **facts)

    def exit_after_deletion(self, started):
        self.command(30, "host delete c")
        self.add("exit", 70, node="c", status=1, caused=False, started=started)

    def trespass(self, who, code=0, printed=0):
        self.add("trespass", 30, who=who, order="vm dump v0", code=code, printed=printed)

    def listing(self, t, **facts):
        self.command(t, "vm list", [self.vm(**facts)])

    def ask(self, t, verb, number, outcome="ok", client="f", writer="f", address=None, page=0):
        value, address = f"{LIFE}.{page}.{writer}.{number}", address or (A if t < 20 else B)
        self.requests.append(
            Request(LIFE, client, verb, page, value, t, t + 0.01, outcome, address, "-")
        )

    def die(self, t):
        self.requests = [each for each in self.requests if each.start < t]
        self.rest["vms"] = [self.vm(state="lost", address="")]
        self.figures['vms{state="running"}'] = 0

    def kill(self, t, switch_off=False):
        self.add(
            "fault",
            t,
            kind="power_off",
            host="b",
            struck=t,
            end=t + 1,
            hit=["v0"],
            switch_off=switch_off,
        )
        self.die(t)

    def restore(self, t):
        self.add("restore", t, end=t + 5, taken=t - 5)

    def violations(self, judge=judge):
        record = Record(self.events, sorted(self.requests, key=lambda each: each.end), [])
        return {each.promise for each in judge(record).findings.values()}


QUITTER = {"client": "q", "writer": "q", "page": 14}
LIBRARY = {"client": "pipeline", "writer": "l", "page": 13, "address": "-"}
PLANTS = [
    (2, lambda s: s.ask(30.7, "GET", 777)),
    (3, lambda s: s.ask(30.7, "GET", 28, client="r")),
    (4, lambda s: (s.ask(30.6, "SET", 777, "moved"), s.ask(30.7, "GET", 777))),
    (5, lambda s: s.ask(91.7, "GET", 91, address=A)),
    (6, lambda s: s.die(40)),
    (
        10,
        lambda s: setattr(
            s, "requests", [each for each in s.requests if not 60 <= each.start < 70]
        ),
    ),
    (11, lambda s: s.rest.update(settled=False)),
    (14, lambda s: s.rest.update(checks={"a": 1})),
    (15, lambda s: s.add("sample", 5, host="a", used=9990, reserved=11, peak=90, real=90)),
    (21, lambda s: s.kill(40, switch_off=True)),
    (21, lambda s: s.command(40, "drain b")),
    (22, lambda s: s.command(30, "migration list", [s.status | {"state": "aborted"}])),
    (22, lambda s: s.command(30, "migration show", {"groups": [s.status | {"state": "aborted"}]})),
    (23, lambda s: s.listing(40, state="lost")),
    (23, lambda s: s.rest.update(vms=[])),
    (23, lambda s: (s.kill(40), s.rest.update(vms=[s.vm(state="unknown")]))),
    (
        28,
        lambda s: (
            s.add("process", 1, name="v0", address=A),
            s.add("process", 99, name="v1", address=A),
        ),
    ),
    (29, lambda s: s.command(19, "migration cancel m", s.status)),
    (34, lambda s: s.add("exit", 30, node="a", status=-6, caused=False)),
    (35, lambda s: s.command(30, "host list", code=-9, hung=True)),
    (43, lambda s: s.command(30, "vm delete v0 --force")),
    (44, lambda s: (s.restore(35), s.die(40))),
    (
        47,
        lambda s: s.rest.update(
            templates=[{"name": "t0", "host": host, "held": True, "digest": host} for host in "ab"]
        ),
    ),
    (47, lambda s: (s.command(5, "template create t1"), s.command(6, "template delete t1"))),
    (48, lambda s: (s.command(5, "template create t1"), s.command(6, "host delete c"))),
    (80, lambda s: (s.command(5, "template create t1"), s.command(6, "template prune"))),
    (
        49,
        lambda s: (
            s.creation["words"].append("role=x"),
            s.command(2, "vm create v1 role=x", makes="v1g1"),
            s.rest["lives"].update(v1="v1g1"),
            s.rest["vms"].append(s.vm(name="v1")),
        ),
    ),
    (
        68,
        lambda s: (
            s.command(30, "host cordon c"),
            s.command(31, "host list", [{"name": "c", "state": "ready"}]),
        ),
    ),
    (
        53,
        lambda s: (
            s.command(30, "host cordon c", code=1),
            s.command(31, "host list", [{"name": "c", "state": "cordoned"}]),
        ),
    ),
    (53, lambda s: s.creation.update(code=1, said="no room")),
    (
        53,
        lambda s: (
            s.command(25, "vm label v0 mark=n1", code=1),
            s.listing(40, labels={"mark": "n1"}),
        ),
    ),
    (
        58,
        lambda s: (
            s.ask(30, "SET", 1, "unknown", **QUITTER),
            s.ask(31, "SET", 2, **QUITTER),
            s.ask(32, "GET", 1, **QUITTER),
        ),
    ),
    (61, lambda s: s.command(40, "vm pause v0")),
    (62, lambda s: (s.ask(30.6, "SET", 777, "half"), s.ask(30.7, "GET", 777))),
    (63, lambda s: s.command(80, "vm delete v0")),
    (64, lambda s: s.ask(30.7, "GET", 28, client="clone", address="-")),
    (65, lambda s: (s.command(40, "vm delete v0", lives={}), s.die(40))),
    (66, lambda s: (s.command(35, "vm pause v0", code=1), s.listing(40, state="paused"))),
    (67, lambda s: s.add("dump", 30.7, end=30.8, life=LIFE, values=[f"{LIFE}.0.f.28"])),
    (68, lambda s: s.command(10, "drain b")),
    (70, lambda s: (s.command(30.1, "vm revive v0 --host b"), s.ask(30.7, "GET", 28, client="r"))),
    (
        70,
        lambda s: (
            s.command(99.6, "vm revive v0 --host a"),
            s.ask(100, "GET", 19, client="r", address=A),
        ),
    ),
    (6, lambda s: (s.kill(40), s.events[-1].update(host="a"))),
    (77, lambda s: (s.restore(38), s.listing(40, state="lost"))),
    (83, lambda s: s.command(25, "vm label v0 mark=n1")),
    (34, lambda s: s.exit_after_deletion(started=31)),
    (44, lambda s: s.rest.update(recovery={"recovering": True})),
    (51, lambda s: s.trespass("stranger")),
    (53, lambda s: (s.command(5, "rule create k", code=1), s.rules(6, "k"))),
    (54, lambda s: s.figures.update(cordoned=1)),
    (56, lambda s: (s.command(5, "rule create k"), s.rules(6))),
    (56, lambda s: (s.command(5, "rule create k"), s.command(6, "rule delete k"), s.rules(7, "k"))),
    (59, lambda s: (s.ask(30.6, "SET", 777, "barred"), s.ask(30.7, "GET", 777))),
    (
        60,
        lambda s: (
            s.ask(30, "SET", 1, **LIBRARY),
            s.ask(30, "SET", 2, **LIBRARY),
            s.ask(31, "GET", 1, **LIBRARY),
        ),
    ),
    (68, lambda s: (s.command(30, "host delete b"), s.hosts(40))),
    (69, lambda s: (s.hosts(30, vms_set_aside=["v0"]), s.hosts(33, vms_set_aside=["v0"]))),
    (69, lambda s: s.status.update(lost_vms=["v0"])),
    (76, lambda s: s.add("members", 30, end=90, back=False)),
    (76, lambda s: s.rules(6, code=1)),
    (76, lambda s: s.rules(6, end=30)),
    (84, lambda s: s.trespass("revoked")),
    (86, lambda s: s.trespass("viewer", code=1, printed=4096)),
    (88, lambda s: s.rest["log"].pop()),
    (88, lambda s: s.rest["log"][0].update(who="a")),
    (88, lambda s: s.figures.update({"/readyz": 503})),
]
SOUND = [lambda s: None, lambda s: s.kill(40), lambda s: (s.command(40, "vm delete v0"), s.die(40))]
SOUND += [
    lambda s: (
        s.creation.update(code=1, said="v0 was made, but may be paused"),
        s.listing(5, state="paused"),
    )
]
SOUND += [
    lambda s: (
        s.add(
            "fault", 60, end=69, kind="operator_deaf", host="operator", hit=[]
        ),  # The clients are there too.
        setattr(s, "requests", [each for each in s.requests if not 60 <= each.start < 70]),
    )
]
SOUND += [
    lambda s: (s.command(30, "host delete b"), s.hosts(40, state="cordoned")),
    lambda s: (s.command(32, "rule create k"), s.restore(35), s.rules(45)),
    lambda s: (
        s.command(30, "drain c", {"state": "committed", "source_empty": False}, code=1),
        s.command(31, "host list", [{"name": "c", "state": "cordoned"}]),
    ),
    lambda s: (
        s.command(98, "vm label v0 mark=n1"),
        s.command(99, "host delete b --force", code=1),
        s.listing(99.1),
    ),
    lambda s: (s.restore(38), s.command(40, "vm list", [s.vm(host="c", state="lost"), s.vm()])),
    lambda s: s.trespass("viewer", code=1),
    lambda s: s.exit_after_deletion(started=0),
]


def violations_after(plant):
    sample = Sample()
    plant(sample)
    return sample.violations()


def main():
    for change in SOUND:
        assert not violations_after(change), violations_after(change)
    for promise, plant in PLANTS:
        assert promise in violations_after(
            plant
        ), f"the judge of churn missed a plant of promise {promise}"
    print(f"Self-test: the judge of churn rejects {len(PLANTS)} planted records.")


if __name__ == "__main__":
    main()
