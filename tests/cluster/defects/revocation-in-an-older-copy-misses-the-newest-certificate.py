"""Promise 84: a revocation covers every certificate of the name, from any copy of the folder. If
etcd is down, copying ca.crl to the hosts will do.

Steps: the folder is copied. In the first one ada is revoked and issued again, and the fleet admits
her. While etcd is down she is revoked in the copy, and its ca.crl is copied to the host, as the
command says. etcd returns.
With --control the second revocation is made in the first folder.
Expected: the fleet refuses ada.
Instead: the command says "Revoked every certificate of operator 'ada'", but lists only her first.
She still commands the fleet.
"""

import shutil
from time import sleep

from lab import CONTROL, judge
from lab_tools import Fleet


def case():
    with Fleet("a", {"ada": "operator"}) as lab:
        lab.add_vms("a", "v")
        shutil.copytree(lab.certs, copy := lab.dir / "copy")
        lab.say("certs", "revoke", lab.certs, "--operator", "ada")
        lab.say("certs", "issue", lab.certs, "--operator", "ada")
        assert lab.run("vm", "dump", "v", "--certs", lab.folder("ada")).returncode == 0
        folder = lab.certs if CONTROL else copy
        lab.stop_etcd()
        before = (folder / "ca.crl").read_bytes()
        text = lab.say("certs", "revoke", folder, "--operator", "ada", "--certs", folder)[1]
        if (folder / "ca.crl").read_bytes() == before or "every certificate" not in text:
            return True, "the command did not claim to have revoked them all"
        shutil.copy(folder / "ca.crl", lab.dir / "certs-a")
        lab.start_etcd()
        assert lab.ready(40)
        sleep(12)
        obeyed = lab.run("vm", "dump", "v", "--certs", lab.folder("ada")).returncode == 0
        return not obeyed, f"the revoked operator can read a VM's memory: {obeyed}"


judge(case)
