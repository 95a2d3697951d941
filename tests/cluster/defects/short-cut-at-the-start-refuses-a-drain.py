"""Promise: "A destination that does not answer at all is waited for first, for --resume-within or
until etcd no longer shows it alive" (docs/operating.md, Refusals), and a drain outlives a cut
shorter than --resume-within.

Steps: the link between a and b loses every packet for 6 s, in which `drain a --to b --resume-within
5m` is started.
Expected: the drain is suspended, and commits.
Instead: it is refused after 3 s. Only the simulator's network gives the code that leads to the
wait.
Control: the same cut, once the drain is copying.
"""

from time import sleep

from lab import CONTROL, brief, judge, wait
from lab_rolls import Site


def case():
    with Site("ab") as lab:
        lab.populate(a=2)
        if not CONTROL:
            lab.cut("a", "b")
        drain = lab.bg("drain", "a", "--to", "b", "--resume-within", "5m", "--bandwidth", "20mbit")
        if CONTROL:
            assert wait(lab.copying, 10)
            lab.cut("a", "b")
        sleep(6)
        lab.heal()
        end = lab.result(drain, 60)
        return end["rc"] == 0, brief(end)


judge(case)
