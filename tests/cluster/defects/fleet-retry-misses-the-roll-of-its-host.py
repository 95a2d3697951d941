"""Promise: "`retry` and `accept` find the roll by its hosts" (docs/fleet.md).

Steps: a site is rolled rack by rack. In the roll of rack 1 the hook of a fails. The roll of rack 2
is done. The operator then runs `fleet retry a`, as the first advised.
Expected: a gets a new turn.
Instead: exit code 1, "roll ... is done", of the roll that a was never in.
Control: rack 2 is not rolled.
"""

from lab import CONTROL, judge
from lab_rolls import Site, steps_of


def case():
    with Site("ab", {"a": "site=x rack=1", "b": "site=x rack=2"}) as lab:
        lab.spoil("a")
        lab.release()
        first = lab.result(
            lab.roll("--selector", "rack=1", "--no-restart", "--exec", lab.hook()), 30
        )
        assert steps_of(first) == {"a": "failed"}
        if not CONTROL:
            lab.result(lab.roll("--selector", "rack=2", "--no-restart", "--exec", lab.hook()), 30)
        retry = lab.do("fleet", "retry", "a")
        return (
            retry["rc"] == 0 or first["id"] in str(retry),
            (
                f"a has failed in roll {first['id']}; `fleet retry a` exited {retry['rc']}:"
                f" {retry.get('error', steps_of(retry))}"
            ),
        )


judge(case)
