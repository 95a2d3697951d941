"""A drain does not exit with 0 while a last copy is only in memory (promise 79), and the copies of
a host that a roll has in hand stand in for no others.

Steps: a and b hold an imported template, and a loses its file and cannot write another. While a
roll's hook is about to reinstall b, another operator runs `caravan drain a && reboot a`.
Expected: the drain exits with 1, and names the template.
Instead: it exits with 0, and the template is lost.
Control: the hook has reinstalled b before the drain.
"""

import shutil

from lab import CONTROL, judge, wait
from lab_rolls import Site


def case():
    with Site("ab", labels={"b": "site=y"}) as lab:
        assert lab.import_template("gold", "a").returncode == 0
        lab.cli("template", "copy", "gold", "--to", "b")
        shutil.rmtree(lab.dir / "a/templates")
        (lab.dir / "a/templates").touch()
        runner = lab.roll("--selector", "site=y", "--expect-restart", "--exec", lab.hook())
        assert wait(lab.hooks) == ["b"]
        if CONTROL:
            lab.reboot("b", wipe=True)
        drain = lab.do("drain", "a")
        if drain["rc"] == 0:
            lab.reboot("a")
        lab.reboot("b", wipe=True)
        lab.release()
        lab.result(runner)
        holders = [t["host"] for t in lab.json("template", "list") if t["held"] or t["on_disk"]]
        return bool(holders), f"the drain exited {drain['rc']}, and the template is on {holders}"


judge(case)
