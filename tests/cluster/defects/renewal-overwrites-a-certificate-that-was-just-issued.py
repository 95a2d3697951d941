"""Promise 51 and security.md: `certs renew` "is safe to run at any time", and a renewal disturbs
nothing.

Steps: the monthly `certs renew` is working through a folder of 300 hosts. Meanwhile `certs issue
--host z` makes z a new key, and exits 0. Its two files are copied to the host, whose agent is then
restarted. With --control the key is made after the renewal has ended.
Expected: the agent starts.
Instead: the renewal has written a certificate for the old key over the new one, so the two files do
not match, and the agent exits with code 2.
"""

from lab import CONTROL, judge, wait
from lab_tools import Fleet


def case():
    with Fleet("z") as lab:
        for i in range(300):
            lab.cli("certs", "issue", lab.certs, "--host", f"h{i}")
        first = lab.certs / "host-h0.crt"
        before = first.read_bytes()
        renewal = lab.bg("certs", "renew", lab.certs)
        assert wait(lambda: first.read_bytes() != before, 30, 0.002)
        if CONTROL:
            renewed = lab.result(renewal)["rc"]
        issued = lab.say("certs", "issue", lab.certs, "--host", "z")[0]
        if not CONTROL:
            renewed = lab.result(renewal)["rc"]
        if issued != 0:
            return True, "the second command was refused"
        lab.install("z")
        lab.stop("z")
        lab.start("z")
        started = bool(lab.ready(10))
        return (
            started,
            f"certs issue exited with 0 and certs renew with {renewed}; the agent starts: {started}"
            + (
                ""
                if started
                else "; "
                + (lab.dir / "z.log").read_text().splitlines()[-1].replace(f"{lab.dir}/", "")[:150]
            ),
        )


judge(case)
