"""Promises 54 and 51: the metrics and alerts are true, and a renewal works as the guide says.

Steps: the members' certificate has five days left. It is renewed, and the member takes the new
one with no restart, as docs/security.md says.
Expected: the agent's metric follows, so CaravanCertificateEnding clears.
Instead: it keeps the old date, since it goes by the handshake of a connection that never ends.
Control: the member is restarted after the renewal.
"""

import time

from lab import CONTROL, judge, sh, wait
from lab_clients import metrics, with_http

METRIC = 'caravan_certificate_expiry_timestamp_seconds{certificate="etcd"}'


def case():
    with with_http({"a": "64MiB"}) as lab:
        certs, member = lab.dir / "certs", lab.ip["ctl"]

        def restart_member():
            lab.etcd.terminate()
            lab.etcd.wait()
            lab.start_etcd()

        def days_left():
            return round((metrics(lab.ip["a"]).get(METRIC, 0) - time.time()) / 86400)

        def serves_its_file():
            shown = sh(f"openssl s_client -alpn h2 -connect {member}:2379 </dev/null", False)
            return (certs / "etcd.crt").read_text().strip() in shown

        lab.cli("certs", "issue", certs, "--etcd-address", member, "--valid-for", "5d")
        restart_member()
        assert wait(lambda: days_left() == 5) and lab.ready()
        lab.cli("certs", "renew", certs, "--etcd-members", "--valid-for", "365d")
        if CONTROL:
            restart_member()
        assert wait(serves_its_file, 60, 1), "the member did not take the renewal"
        held = wait(lambda: days_left() == 365, 120, 1)
        return held, f"the member's certificate has 365 days left, and the agent says {days_left()}"


judge(case)
