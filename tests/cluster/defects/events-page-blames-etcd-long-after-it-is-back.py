"""Promise 54: the page is true.

Steps: etcd stands still while the page's events are asked for, and then goes on.
Expected: they are shown again within a few seconds.
Instead: the error is kept for ten times as long as it took.
Control: nobody asks while etcd stands still.
"""

import signal
from time import sleep

from lab import CONTROL, Lab, judge, wait
from lab_clients import http, start_web


def case():
    with Lab({"a": "64MiB"}) as lab:
        web = start_web(lab)
        assert http(web, "/api/events")[0] == 200
        sleep(3)
        lab.etcd.send_signal(signal.SIGSTOP)
        if CONTROL:
            sleep(4)
        else:
            assert wait(lambda: http(web, "/api/events", 30)[0] != 200, 20)
        lab.etcd.send_signal(signal.SIGCONT)
        assert lab.ready()
        shown = wait(lambda: http(web, "/api/events")[0] == 200, 10)
        answer = http(web, "/api/events")[1]
        return shown, f"with etcd back, the page's events are {answer[:200]}"


judge(case)
