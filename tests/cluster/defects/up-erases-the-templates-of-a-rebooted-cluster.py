"""A template outlives a reboot, and only --force or `caravan down` deletes its last copy (36, 47).

Steps: a template is imported into a local cluster, whose processes all end as in a reboot. The
operator runs `caravan up`, which is the only command that starts one.
Expected: the template is back, or `up` refuses until `caravan down` has been run.
Instead: it exits with 0, and has erased the file without a word.
Control: the processes do not end, so `up` refuses.
"""

import os
import signal
from time import sleep

from lab import CONTROL, judge
from lab_members import D, ok, run


def case():
    del os.environ["CARAVAN_ETCD"], os.environ["CARAVAN_CERTS"]
    assert os.system("ip link set lo up") == 0
    ok("up --hosts 1 --memory 64MiB")
    (D / "image").write_bytes(os.urandom(1 << 20))
    ok("template create gold --host h1 --from image")
    for file in [] if CONTROL else D.glob("home/cluster/*/pid"):
        os.killpg(int(file.read_text()), signal.SIGKILL)
    sleep(2)
    again = run("up --hosts 1 --memory 64MiB")
    files = list(D.glob("home/**/gold@*"))
    return bool(files), f"up exited {again.returncode} {again.stderr}, leaving {len(files)} files"


judge(case)
