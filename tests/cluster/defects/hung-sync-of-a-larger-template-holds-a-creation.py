"""Promise 35: every command ends. A creation ends when its host's disk hangs.

Steps: a makes a VM of b's template of 64 MiB. The sync of that template's file hangs on a.
Expected: the command fails within two minutes, and says that the disk hangs.
Instead: it waits for 8 s a MB: nine minutes here, and nine hours for a template of 4 GiB.
Control: the template has 1 MiB.
"""

import os
import subprocess
from time import monotonic, sleep

from lab import CONTROL, Lab, judge
from lab_quarantines import hosts, said


def case():
    with Lab(hosts("ab", "256MiB")) as lab:
        (lab.dir / "image").write_bytes(os.urandom((1 if CONTROL else 64) << 20))
        lab.cli("template", "create", "t", "--host", "b", "--from", lab.dir / "image")
        (file,) = (lab.dir / "b/templates").glob("t@*")
        draft = lab.dir / "a/templates" / f"{file.name}~draft"
        hang = ["--trace=fsync", "--inject=fsync:delay_enter=1000s", f"--trace-path={draft}"]
        trace = lab.dir / "trace"
        subprocess.Popen(["strace", "-fqq", "-o", trace, *hang, "-p", str(lab.agents["a"].pid)])
        sleep(2)
        began = monotonic()
        try:
            done = lab.run("vm", "create", "v", "--host", "a", "--template", "t", timeout=120)
        except subprocess.TimeoutExpired:
            assert "fsync" in trace.read_text(), "it has not come to the sync"
            return False, "vm create has not ended after 120 s"
        assert done.returncode != 0, "the disk did not hang"
        return True, f"after {monotonic() - began:.0f} s: {said(done)}"


judge(case)
