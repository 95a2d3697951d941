"""Promise: every command ends, and a roll gives a host up after its --retries (docs/fleet.md).

Steps: b reboots between its list of arrivals and its word, so a keeps a VM in quarantine. That
migration has ended. A roll is then started, with --timeout 5s and --retries 0.
Expected: the roll fails the hosts that it cannot service, says why, and ends.
Instead: it cordons b, which is empty, and shows it as `draining` for ever, with no reason. No host
is serviced.
Control: b does not reboot.
"""

from lab import CONTROL, judge, wait
from lab_rolls import Site, ends, reasons_of, steps_of


def case():
    with Site("abc") as lab:
        lab.populate(a=2)
        if not CONTROL:
            lab.arm("b", "confirmed")
        move = lab.begin("migrate", "a0", "--to", "b")
        if not CONTROL:
            assert wait(lambda: lab.stopped("b"), 20, 0.01)
            lab.reboot("b")
        assert lab.final(move, 30)
        ended = ends(
            lab.roll(
                "--no-restart",
                "--exec",
                "true",
                "--timeout",
                "5s",
                "--retries",
                0,
                "--return-timeout",
                "5s",
                "--max-failures",
                3,
            ),
            60,
        )
        status = lab.status()
        return (
            ended or bool(reasons_of(status)),
            (
                f"the roll {'ended' if ended else 'had not ended after 60 s'}: {steps_of(status)},"
                f" with notes {reasons_of(status)}"
            ),
        )


judge(case)
