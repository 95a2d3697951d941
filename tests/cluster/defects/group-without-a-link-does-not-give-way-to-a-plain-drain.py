"""Promises 39 and 49: an arriving group without a link gives way to other drains, and placement
finds a neighbour with room.

Host b has room for one group. a's drain to b loses its link, and is suspended. Then c is drained,
with no --to.
Expected: c's VM goes to b.
Instead: exit code 3, "no single neighbour of c can take the group", for as long as a's
--resume-within.
With --control the same drain names b.
"""

import os
from time import sleep

from lab import CONTROL, Lab, brief, judge, wait
from lab_agents import IDLE


def case():
    with Lab({"a": "64MiB", "b": "24MiB", "c": "64MiB"}) as lab:
        for host in "ac":
            (lab.dir / "image").write_bytes(os.urandom(14 << 20))
            lab.cli("template", "create", host, "--host", host, "--from", lab.dir / "image")
            lab.cli(
                "vm",
                "create",
                host + "0",
                "--host",
                host,
                "--template",
                host,
                "--private-fraction",
                0,
                *IDLE,
            )
        move = lab.begin(
            "drain", "a", "--to", "b", "--bandwidth", "10mbit", "--resume-within", "10m"
        )
        assert wait(lambda: lab.show(move).get("shared_frames_sent"), 20)
        lab.cut("a", "b")
        sleep(15)  # Published figures are at most 10 s old.
        assert lab.show(move)["waits_for"] == "link"
        plain = lab.result(lab.bg("drain", "c", *["--to", "b"] * CONTROL))
        if plain["rc"] == 0:
            return True, f"c0 is on {lab.vms()['c0']['host']}"
        return (
            False,
            (
                f"`drain c` ends with {brief(plain)}, and `drain c --to b` then exits"
                f" {lab.run('drain', 'c', '--to', 'b').returncode}"
            ),
        )


judge(case)
