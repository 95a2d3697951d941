"""Promises 55 and 11: the example works as written, and every migration ends.

Steps: the destination of examples/drain.py loses its power between its list and its word. The
operator cancels the migration, which puts the VM in quarantine.
Expected: the example ends and names the VM, as `migration watch` does, and as it did in 0.1.0.
Instead: it prints "0 MiB to go" for ever, since WatchMigration ends only at a final state.
Control: the destination comes back, in place of the cancel.
"""

import subprocess
import sys

from lab import CONTROL, SOURCE, Lab, judge, wait
from lab_quarantines import crash, give_up, hosts, make_vms, quarantined, start_agent


def case():
    with Lab(hosts("ab")) as lab:
        make_vms(lab, "a", "v")
        lab.arm("b", "confirmed")
        flags = ["--certs", lab.dir / "certs", "--address", f"{lab.ip['a']}:7400"]
        words = [sys.executable, "-u", SOURCE / "examples/drain.py", *flags, "a", "b"]
        example = subprocess.Popen(words, stdout=open(lab.dir / "example.log", "w"))
        assert wait(lambda: lab.stopped("b"), 60, 0.002), "b did not reach its list"
        crash(lab, "b")
        migration = lab.json("migration", "list")[0]["id"]
        if CONTROL:
            start_agent(lab, "b")
            assert wait(lambda: quarantined(lab, "a"))
        else:
            give_up(lab, migration, "a", "v")
        watch = lab.run("migration", "watch", migration).returncode
        ended = wait(lambda: example.poll() is not None, 70)
        lines = (lab.dir / "example.log").read_text().splitlines()
        return (
            ended,
            f"`migration watch` exits {watch}; the example's exit code is {example.poll()} after"
            f" {len(lines)} lines, the last of which is '{lines[-1]}'",
        )


judge(case)
