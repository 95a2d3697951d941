"""Promises 53 and 84: an error changes nothing, and a revocation is put in force.

Steps: 1,000 hosts have certificates, which are renewed 28 times, as the guide's monthly timer does
in 28 months. Those hosts are retired, and revoked. Then ada is revoked, and a certificate is
issued. With --control there are 3 renewals.
Expected: those commands work.
Instead: ca.crl is written with over 1 MiB, and is read back cut short. certs revoke, issue, renew
and list all fail from then on.
"""

import shutil
import tempfile
from pathlib import Path

from lab import CONTROL, judge
from lab_tools import Fleet


def case():
    with Fleet("a", {"ada": "operator"}) as lab, tempfile.TemporaryDirectory(
        dir="/dev/shm"
    ) as quick:  # Each certificate is synced to its disk.
        shutil.copytree(lab.certs, folder := Path(quick) / "certs")
        hosts = [f"old{i}" for i in range(1000)]
        flags = [word for host in hosts for word in ("--host", host)]
        for host in hosts:
            lab.cli("certs", "issue", folder, "--host", host)
        for _ in range(3 if CONTROL else 28):
            lab.cli("certs", "renew", folder, *flags)
        done = lab.run("certs", "revoke", folder, *flags, timeout=400)
        print(
            f"revoking the hosts: exit {done.returncode},"
            f" {(done.stdout + done.stderr).decode()[-250:]}"
        )
        codes = {
            "revoke": lab.say("certs", "revoke", folder, "--operator", "ada", timeout=400)[0],
            "issue": lab.say("certs", "issue", folder, "--host", "new")[0],
            "renew": lab.say("certs", "renew", folder, "--host", "a")[0],
        }
        return (
            not any(codes.values()),
            (
                f"ca.crl has {(folder / 'ca.crl').stat().st_size} bytes; later commands exit with"
                f" {codes}"
            ),
        )


judge(case)
