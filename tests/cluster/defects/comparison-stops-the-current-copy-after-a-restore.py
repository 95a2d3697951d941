"""Promises 3, 44 and 78: of two copies, the earlier is put in quarantine.

Steps: after a snapshot, v is revived by force on a while b is cut off, and takes a write. etcd is
restored, and b reaches it before a does.
Expected: b's copy is stopped.
Instead: a's copy is put in quarantine, and the listed VM lacks the write.
Control: a reaches etcd at once.
"""

from time import sleep

from lab import CONTROL, judge, sh
from lab_members import ask, fleet, link, ok, recovered, restore, say, strand, vms


def no_etcd(h, on):
    sh(
        f"ip netns exec {h} nft "
        + (
            "'add table ip c; add chain ip c o { type filter hook output priority 0; }; add rule ip"
            " c o tcp dport 2379 drop'"
            if on
            else "flush ruleset"
        )
    )


def case():
    fleet("ab")
    ok("template create t --host a --size 1MiB")
    ok("vm create v --host a --template t")
    sleep(2)
    ok("etcd snapshot snap")
    strand("a", "b")
    ok("vm revive v --host a --force")
    home = vms()["v"]["address"]
    assert ask(home, "SET 0 current") == "OK"
    if not CONTROL:
        no_etcd("a", True)
    restore("snap")
    sleep(5)
    link("b", True)
    sleep(15)
    no_etcd("a", False)
    recovered()
    sleep(10)
    print(sh("grep -h 'put in quarantine' a.log b.log || true"))
    say("vm list")
    got = ask(vms()["v"]["address"], "GETRANGE 0 0 6")
    if got != "current":
        say("vm revive v --host a --force")
    return got == "current", f"the listed v answers {got!r} for the acknowledged write 'current'"


judge(case)
