"""Promise: --max-unavailable "limits the hosts that are out of service at once", and a retried host
"stays [cordoned] until it is done" (docs/fleet.md).

Steps: with --max-unavailable 1, the runner dies during the hook of a, which is then down for its
reboot. The next runner marks a `interrupted`, and halts. The operator runs `fleet retry a` and
`fleet resume` while a is still on its way up.
Expected: no other host is taken out until a is back.
Instead: b is cordoned and its hook runs, while a is still cordoned and down.
Control: a is back before the retry.
"""

from time import sleep

from lab import CONTROL, judge, wait
from lab_rolls import Site, steps_of


def case():
    with Site("abc") as lab:
        lab.populate(c=1)
        roll = lab.roll("--no-restart", "--exec", lab.hook(), "--max-unavailable", 1)
        assert wait(lambda: lab.hooks() == ["a"], 20)
        roll.kill()
        lab.power_off("a")
        assert steps_of(lab.do("fleet", "resume"))["a"] == "interrupted"
        if CONTROL:
            lab.power_on("a")
        else:
            sleep(3)
        lab.run("fleet", "retry", "a")
        lab.bg("fleet", "resume")
        sleep(6)
        out = [host["name"] for host in lab.json("host", "list") if host["state"] != "ready"]
        return (
            len(out) <= 1,
            (
                f"out of service with --max-unavailable 1: {out}; the roll has {lab.steps()}, and"
                f" has begun the hooks {lab.hooks()}"
            ),
        )


judge(case)
