"""Promise 54: `certs renew` says truly which hosts will get their renewal.

Steps: `certs issue` is run a second time for a, by a slip, and its files are not copied. a's agent
is stopped while `certs renew` runs, and is started again.
Expected: a gets the renewal, or one of the commands fails or warns.
Instead: both exit with 0, and the renewal is said to wait until a reaches etcd. It is of the new
key, so a never takes it, and `certs list` shows a date that a's certificate does not have.
Control: there is no second issue.
"""

from time import sleep

from lab import CONTROL, judge, wait
from lab_members import fleet, js, run, stop, up


def expiry():
    return js("host show a")["certificate_expires_unix_ms"]


def case():
    fleet("a")
    before = expiry()
    sleep(2)
    commands = [] if CONTROL else [run("certs issue certs --host a")]
    stop("a")
    commands.append(run("certs renew certs"))
    up("a")
    renewed = bool(wait(lambda: expiry() > before, 15))
    warned = any(done.returncode != 0 or done.stderr for done in commands)
    last = commands[-1].stdout.splitlines()[-1]
    return renewed or warned, f"a is renewed: {renewed}; warned: {warned}; it was said: {last}"


judge(case)
