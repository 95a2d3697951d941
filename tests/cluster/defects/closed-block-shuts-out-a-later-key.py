"""A revocation covers the certificates issued so far, so a key that is made after it works (84).

Steps: ada is revoked. Later, while the registry is down, she is revoked in an older copy of the
authority's folder too, and is given a new key there. The registry returns, and that copy publishes.
Expected: the key that was made after both revocations works.
Instead: it has been revoked from the start, and no command has said so.
Control: only the copy revokes her.
"""

import shutil
from time import sleep

from lab import CONTROL, Lab, judge
from lab_quarantines import hosts, said


def case():
    with Lab(hosts("a")) as lab:
        certs, copy, hers = (lab.dir / name for name in ("certs", "copy", "copy/operator-ada"))
        lab.cli("certs", "issue", certs, "--operator", "ada")
        shutil.copytree(certs, copy)
        if not CONTROL:
            lab.cli("certs", "revoke", "--operator", "ada")
        lab.etcd.terminate()
        lab.etcd.wait()
        print(said(lab.run("certs", "revoke", "--operator", "ada", "--certs", copy)))
        sleep(2)
        print(lab.cli("certs", "issue", copy, "--operator", "ada").decode())
        lab.start_etcd()
        assert lab.ready(), "the registry has not returned"
        published = lab.run("certs", "publish", "--certs", copy)
        assert published.returncode == 0, said(published)
        sleep(2)
        done = lab.run("host", "show", "a", "--certs", hers)
        seen = f"publish: {said(published)}; her command exits {done.returncode}: {said(done)}"
        return done.returncode == 0, seen


judge(case)
