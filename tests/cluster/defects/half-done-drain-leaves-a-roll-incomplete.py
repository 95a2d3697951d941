"""Promise 82: a site ends a roll as spread out as it began.

Steps: three hosts have two VMs each and much room. In a roll with `--commit each`, the first drain
aborts after one VM has moved.
Expected: the roll is done in the end, with two VMs on each host.
Instead: the second attempt takes the other VM to another host. The roll ends as `incomplete`, with
three VMs on one host and one on another, and `fleet resume` changes nothing.
Control: the drain does not abort.
"""

from collections import Counter

from lab import BIN, CONTROL, judge, wait
from lab_members import bg, fleet, js, ls, ok, run, vms


def half_done():
    first = min(ls("migration list"), key=lambda each: each["started_unix_ms"], default=None)
    return first and js(f"migration show {first['id']}")["committed_vms"] and first["id"]


def case():
    fleet("abc")
    ok("template create t --host a --size 2MiB")
    for name in "a0", "a1", "b0", "b1", "c0", "c1":
        ok(f"vm create {name} --host {name[0]} --template t --writes-per-s 5 --reads-per-s 5")
    flags = "--commit each --bandwidth 4mbit --backoff 500ms --no-restart --exec true"
    runner = bg("roll", f"{BIN} fleet roll --yes {flags}")
    if not CONTROL:
        drain = wait(half_done, 60, 0.01)
        run(f"migration cancel {drain}")
        assert len(js(f"migration show {drain}")["committed_vms"]) == 1, "the cancel came too late"
    runner.wait(200)
    run("fleet resume")
    roll, spread = js("fleet status"), Counter(vm["host"] for vm in vms().values())
    seen = f"the roll is {roll['state']}: {roll['reason']}; VMs by host: {dict(spread)}"
    return roll["state"] == "done" and set(spread.values()) == {2}, seen


judge(case)
