"""Promises 56, 76 and 23: a member with an empty disk catches up before it answers, and listings
are true.

Steps: one of the listed members is reinstalled, and by mistake started with only itself in
--members. The real cluster is sound.
Expected: commands notice that the answer is another cluster's, and pass over it or refuse.
Instead: `rule list` is empty, with exit code 0.
Control: that member is not started.
"""

from lab import CONTROL, Lab, judge, wait
from lab_quarantines import hosts


def case():
    with Lab(hosts("a")) as lab:
        lab.cli("rule", "create", "pinned", "--stay", "role=db")
        ip = lab.ip["ctl"]
        stray = f"https://{ip}:2479"
        if not CONTROL:
            flags = ["--name=two", f"--listen={ip}:2479", f"--members=two={ip}:2480"]
            lab.bg("etcd", "serve", *flags, "--data-dir", lab.dir / "stray")
            assert wait(lambda: lab.run("etcd", "status", "--etcd", stray).returncode == 0, 30)
        listings = [lab.json("rule", "list", "--etcd", f"{stray},{lab.url}") for _ in range(10)]
        return [] not in listings, f"{listings.count([])} of 10 listings had no rule"


judge(case)
