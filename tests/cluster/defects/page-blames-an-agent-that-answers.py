"""Promise 54: the page is true.

Steps: a host with a copy in quarantine is cut off from etcd alone. Its agent goes on answering
`caravan web`. The host's view is opened in Chromium.
Expected: it says that the host lacks etcd, and still warns of the copy.
Instead: it says only "Its agent does not answer.", though it has just had that agent's answer.
Control: the host reaches etcd.
"""

import json
import os
import re
import subprocess

from lab import CONTROL, Lab, judge, wait
from lab_clients import http, start_web
from lab_quarantines import crash, give_up, hosts, make_vms, move_until

FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
--disable-component-update --disable-sync --virtual-time-budget=400 --dump-dom""".split()


def shown(lab, url):
    flags = [*FLAGS, f"--user-data-dir={lab.dir}/browser"] + ["--no-sandbox"] * (os.geteuid() == 0)
    done = subprocess.run(["chromium", *flags, url], capture_output=True, text=True, timeout=120)
    return re.sub("<[^>]*>", " ", re.search("<main.*</main>", done.stdout, re.S)[0])


def case():
    with Lab(hosts("ab")) as lab:
        make_vms(lab, "a", "v")
        migration = move_until(lab, "confirmed", "b", "v")
        crash(lab, "b")
        give_up(lab, migration, "a", "v")
        web = start_web(lab)
        if not CONTROL:
            lab.no_etcd("a")
            assert wait(lambda: lab.json("host", "show", "a")["state"] == "unreachable")
        assert json.loads(http(web, "/api/hosts/a")[1])["host"]["pid"] == lab.agents["a"].pid
        text = shown(lab, f"http://{web}:7480/#/hosts/a")
        assert lab.ip["a"] in text, "the page was not drawn"
        held = "agent does not answer" not in text and "in quarantine" in text
        return held, f"a's agent answers and has v in quarantine, and the page says: {text[:120]}"


judge(case)
