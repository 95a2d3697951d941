"""Promise: a revocation names every host that has not confirmed it: "after a theft, see that
unreachable_hosts is empty" (security.md).

Steps: the authority's folder is copied. In the first folder, host b gets a new key as the guide
says. b then loses its way to etcd, and ada is revoked in the copy. With --control she is revoked in
the first folder.
Expected: b refuses ada, or the report names b.
Instead: exit 0, with no host unreachable or unconfirmed. The copy takes b for revoked and never
asks it, and b still obeys ada.
"""

import json
import shutil
from time import sleep

import grpc
from lab import CONTROL, judge, wait
from lab_tools import Fleet


def obeys(lab, host, folder):
    """Whether the agent answers a call of its API that is made with that certificate."""
    files = [
        path.read_bytes()
        for path in (lab.certs / "ca.crt", folder / "operator.key", folder / "operator.crt")
    ]
    options = [("grpc.ssl_target_name_override", host), ("grpc.enable_http_proxy", 0)]
    with grpc.secure_channel(
        f"{lab.ip[host]}:7400", grpc.ssl_channel_credentials(*files), options
    ) as channel:
        try:
            return bool(channel.unary_unary("/caravan.api.Agent/GetHost")(b"", timeout=10))
        except grpc.RpcError:
            return False


def case():
    with Fleet("ab", {"ada": "operator"}) as lab:
        shutil.copytree(lab.certs, copy := lab.dir / "copy")
        lab.say("certs", "revoke", lab.certs, "--host", "b")
        lab.say("certs", "issue", lab.certs, "--host", "b")
        lab.install("b")
        assert wait(lambda: lab.state("b") == "ready", 40), "b did not take its new key"
        assert obeys(lab, "b", lab.folder("ada"))
        lab.no_etcd("b")
        done = lab.run(
            "certs", "revoke", lab.certs if CONTROL else copy, "--operator", "ada", "-o", "json"
        )
        report = {k: v for k, v in json.loads(done.stdout).items() if k.endswith("_hosts")}
        named = "b" in report.get("unreachable_hosts", []) + report.get("unconfirmed_hosts", [])
        sleep(2)
        obeyed = obeys(lab, "b", lab.folder("ada"))
        return (
            done.returncode != 0 or named or not obeyed,
            f"exit {done.returncode}, {report}; b obeys ada: {obeyed}",
        )


judge(case)
