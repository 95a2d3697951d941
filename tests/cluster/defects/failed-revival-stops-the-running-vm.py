"""Promise 53: an error changes nothing, unless it says that the order may have been carried out.
Promise 23: `lost` is final and true.  b is cut off just after its list of arrivals, and runs x. The
operator gives b up, and revives x on a with --force. a loses etcd for 5 s just as its write lands,
so the command fails with "etcd did not answer". Then b's cut heals.

Expected: x runs on one host, or the error warns.
Instead: a frees its copy on b's word, b stops its own for the revival, and x runs nowhere. In some
runs it is listed as `lost` for a few seconds.
With --control a keeps etcd.
"""

import re
import signal
from time import sleep

from lab import CONTROL, Lab, judge, wait
from lab_quarantines import (
    LossyWay,
    address_on,
    ask,
    fate,
    give_up,
    hosts,
    make_vms,
    move_until,
    said,
)


def case():
    with Lab(hosts("ab"), start=False) as lab:
        armed = False
        way = LossyWay(
            lab,
            lambda: armed and lab.json("vm", "list", "--host", "a"),
            lambda: CONTROL or outage(),
        )

        def outage():
            lab.nft("a", f"add rule inet f x tcp sport {way.listener.getsockname()[1]} drop")
            sleep(5)
            lab.nft("a", "flush chain inet f x")

        lab.env["a"] = {"CARAVAN_ETCD": way.url}
        lab.start_all()
        make_vms(lab, "a", "x")
        migration = move_until(lab, "confirmed", "b", "x")
        lab.cut("a", "b")
        lab.no_etcd("b")
        lab.agents["b"].send_signal(signal.SIGCONT)
        assert wait(
            lambda: ask(address_on(lab, "b", "x"), "SET", 0, "kept") == "+OK", 20
        ), "b does not run x"
        give_up(lab, migration, "a", "x")
        lab.cut("ctl", "b")
        armed = True
        revival = lab.run("vm", "revive", "x", "--host", "a", "--force")
        assert wait(lambda: way.struck, 10), "the write was not caught"
        lab.heal()
        fates = []
        for _ in range(35):
            if fates[-1:] != [latest := fate(lab, "x")]:
                fates.append(latest)
            sleep(1)
        serving = [host for host in "ab" if ask(address_on(lab, host, "x"), "PING") == "+PONG"]
        warned = re.search(r"\bmay\b|not known", revival.stderr.decode())
        return (
            bool(len(serving) == 1 or warned)
            and not any(each.startswith("lost") for each in fates),
            (
                f"x serves on {serving or 'no host'}, and was listed as {fates}; `vm revive` exits"
                f" with {revival.returncode}: {said(revival)[:110]}"
            ),
        )


judge(case)
