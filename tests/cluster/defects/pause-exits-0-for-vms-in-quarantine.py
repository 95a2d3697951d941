"""Promise 29: after a pause every VM runs at home, and a pause after leave exits with code 1.

Steps: the destination loses its power between its list and its word. One operator pauses the
migration, and another cancels it while that command waits.
Expected: `migration pause` exits 0 only if the VM runs at home.
Instead: it exits 0 with "Paused. To go on: ...", and the only copy is stopped in quarantine.
Control: nobody cancels.
"""

import subprocess

from lab import BIN, CONTROL, Lab, judge, wait
from lab_quarantines import ask, crash, hosts, make_vms, move_until, quarantined


def case():
    with Lab(hosts("ab")) as lab:
        make_vms(lab, "a", "v")
        home = lab.vms()["v"]["address"]
        migration = move_until(lab, "confirmed", "b", "v")
        crash(lab, "b")
        assert wait(lambda: lab.show(migration).get("state") == "unconfirmed")
        words = [BIN, "migration", "pause", migration]
        pause = subprocess.Popen(words, stdout=subprocess.PIPE, text=True)
        assert wait(lambda: any(event["action"] == "pause" for event in lab.json("events")))
        if not CONTROL:
            lab.run("migration", "cancel", migration)
        said = pause.communicate(timeout=90)[0]
        reply = ask(home, "PING", timeout=5)
        return (
            pause.returncode != 0 or reply == "+PONG",
            f"the pause exits {pause.returncode} with '{said.strip()[:80]}'; at home the VM answers"
            f" {reply}, and a has {quarantined(lab, 'a')} in quarantine",
        )


judge(case)
