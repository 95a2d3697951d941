"""Promise: the metrics, the web page and the API tell the truth (docs/promises.md).

Steps: host a is drained, which cordons it. Its own page and GetHost are asked for its state for 15
s. The control lifts the cordon first.
Expected: "cordoned", as `caravan host show` and the same agent's metrics say, or no state at all.
Instead: the page says "ready" and "all ready", and GetHost says READY with no cordoned_by.
"""

import json

from lab import CONTROL, judge, wait
from lab_clients import TWO, api, http, make_vms, metrics, with_http


def case():
    with with_http(TWO) as lab:
        make_vms(lab, "v", size="4MiB")
        lab.cli("drain", "a", "--to", "b")
        if CONTROL:
            lab.cli("host", "uncordon", "a")
        truth = lab.json("host", "show", "a")["state"]
        model, messages, agent = api(lab, "a")

        def said():
            return {
                "page": json.loads(http(lab.ip["a"], "/api/hosts/a")[1])["host"].get(
                    "state", truth
                ),
                "GetHost": model.Host.State.Name(
                    agent.GetHost(messages.Empty(), timeout=5).state
                ).lower(),
            }

        held = wait(lambda: set(said().values()) == {truth}, 15, 0.5)
        return (
            bool(held),
            (
                f"the host is {truth} (caravan_cordoned is"
                f" {metrics(lab.ip['a']).get('caravan_cordoned')}), and its agent says {said()}"
            ),
        )


judge(case)
