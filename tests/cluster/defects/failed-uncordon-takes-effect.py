"""Promises 53 and 76: an error changes nothing, unless it says that its outcome is not known.

Steps: etcd stands still between the write of `host uncordon` and its reply.
Expected: the command says that it may have had an effect, as `vm delete` does.
Instead: it exits with 1 and says only that etcd did not answer, although the cordon is lifted.
Control: the reply gets through.
"""

import re
import signal

from lab import CONTROL, Lab, judge
from lab_quarantines import LossyWay, hosts, said


def case():
    with Lab(hosts("a")) as lab:
        lab.cli("host", "cordon", "a", "--reason", "bad RAM")

        def is_lifted():
            return not lab.json("host", "show", "a")["cordon_reason"]

        way = LossyWay(lab, is_lifted, lambda: CONTROL or lab.etcd.send_signal(signal.SIGSTOP))
        done = lab.run("host", "uncordon", "a", "--etcd", way.url)
        lab.etcd.send_signal(signal.SIGCONT)
        assert way.struck and lab.ready() and is_lifted()
        warned = re.search(rb"may have|might have|not known|unknown", done.stderr)
        return (
            done.returncode == 0 or warned,
            f"the cordon is lifted, and the command exited with {done.returncode}: {said(done)}",
        )


judge(case)
