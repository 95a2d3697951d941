"""Promise 76: with one member down nothing changes.

Steps: the leader is killed, and a snapshot is taken at once.
Expected: the command waits out the election.
Instead: it fails, says that no member works, and advises a stopped member's folder.
Control: a follower is killed.
"""

from lab import CONTROL, judge
from lab_members import M, fleet, js, run, stop


def case():
    fleet("a")
    leader = js("etcd status")["leader"]
    stop(min(set(M) - {leader}) if CONTROL else leader, sig=9)
    done = run("etcd snapshot fleet.snapshot")
    return done.returncode == 0, f"the snapshot exits {done.returncode}: {done.stderr}"


judge(case)
