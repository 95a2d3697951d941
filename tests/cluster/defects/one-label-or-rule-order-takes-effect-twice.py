"""Promises 49 and 83: a confirmed label or rule holds until somebody changes it, and no command
starts a move that a rule forbids.  One operator's order takes effect, but its connection to etcd
breaks before the reply. A second operator sees the effect, and reverses it, with exit code 0.

That is done with `vm label --remove` and with `rule create`. Then the VM, which a --stay rule
selects again, is drained.
Expected: the second order stands, and the drain is refused.
Instead: the first order is carried out anew, and the drain moves the pinned VM.
With --control the reply is only late.
"""

from lab import Lab, judge
from lab_quarantines import LossyWay, fate, hosts, make_vms


def case():
    with Lab(hosts("ab")) as lab:
        make_vms(lab, "a", "x")
        lab.cli("vm", "label", "x", "licence=usb")
        lab.cli("rule", "create", "dongle", "--stay", "licence=usb")
        orders = {
            "vm label": (
                ("vm", "label", "x", "--remove", "licence"),
                lambda: not lab.vms()["x"].get("labels"),
                ("vm", "label", "x", "licence=usb"),
            ),
            "rule create": (
                ("rule", "create", "r", "--apart", "role=db"),
                lambda: b'"r"' in lab.cli("rule", "list", "-o", "json"),
                ("rule", "delete", "r"),
            ),
        }
        twice = []
        for name, (first, has_acted, second) in orders.items():
            way = LossyWay(lab, has_acted, lambda: lab.cli(*second))
            code = lab.run(*first, "--etcd", way.url).returncode
            assert way.struck, f"{name} was not caught"
            if has_acted():
                twice.append(f"{name} (exit code {code})")
        drain = lab.run("drain", "a", "--to", "b").returncode
        return (
            not twice and drain == 3,
            (
                f"took effect again after a later order had reversed it: {twice or 'none'}; the"
                f" drain of the pinned VM exits with {drain}, and it is {fate(lab, 'x')}"
            ),
        )


judge(case)
