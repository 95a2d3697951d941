"""Promises 50 and 82: an order to a roll takes effect once.

Steps: the hook of a fails, and that of b keeps the runner busy. etcd's reply to `fleet retry a` is
lost, and the hook fails again meanwhile.
Expected: the hook of a has run twice in all.
Instead: the order is written anew, and it runs a third time.
Control: the reply is only late.
"""

from lab import Lab, judge, wait
from lab_quarantines import LossyWay, hosts, said


def case():
    with Lab(hosts("ab")) as lab:
        notes = lab.dir / "runs"
        notes.touch()
        hook = f'[ "$1" = a ] || exec sleep 200; echo run >>{notes}; false'

        def runs():
            return len(notes.read_text().split())

        def has_failed():
            roll = lab.json("fleet", "status") or {}
            return any(host["step"] == "failed" for host in roll.get("hosts", []))

        limits = ("--max-unavailable", 2, "--max-failures", 9)
        lab.bg("fleet", "roll", "--yes", "--no-restart", "--exec", hook, *limits)
        assert wait(has_failed, 30) and runs() == 1
        way = LossyWay(
            lab,
            lambda: not has_failed() or runs() > 1,
            lambda: wait(lambda: runs() > 1 and has_failed(), 10),
        )
        retry = lab.run("fleet", "retry", "a", "--etcd", way.url)
        assert wait(lambda: way.struck, 10), said(retry)
        return not wait(lambda: runs() > 2, 8), f"one retry ran the hook {runs() - 1} times"


judge(case)
