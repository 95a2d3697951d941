"""The drill that upgrades a secured cluster of the last release by docs/upgrade.md, under load."""

import collections
import concurrent.futures
import random
import signal
import time
from time import monotonic as now

from cluster import BIN, wait_for
from drills_emptying import ledgers_on_a, summary
from drills_service import KEYS, reboot, resume_saved, take_stock, under_faults
from plan import MODES
from record import HOSTS, MEMBERS

KEPT = {
    "vm": ("name", "host", "state", "pid", "address", "labels"),
    "host": ("name", "labels", "cordon_reason"),
    "template": ("name", "host", "held", "digest"),
    "rule": ("name", "kind", "selector"),
    "migration": ("id", "state", "committed_vms", "wire_bytes", "stall_ms"),
}


def stored(stage):
    rows = {
        str([noun, *(each.get(key) for key in keys)])
        for noun, keys in KEPT.items()
        for each in stage.must(noun, "list")
    }
    return rows | {each["id"] for each in stage.must("events", "--since", "1h")}


def make_history(stage):
    """The release's operators give all kinds of orders, and leave their VMs and clients behind."""
    rng, until = stage.rng, now() + 15
    for _ in range(4):
        stage.create(rng)
    stage.revoke(rng)
    stage.must(
        "template", "create", "t0", "--host", "c", "--from", stage.cluster.scratch / "image0"
    )
    work = [stage.watch, stage.operate, stage.operate]
    with concurrent.futures.ThreadPoolExecutor(len(work)) as pool:
        for each in [pool.submit(each, random.Random(rng.random()), until) for each in work]:
            each.result()
    assert wait_for(stage.is_settled, 60, 0.3), "the release did not settle"
    stage.stock()
    stage.must("fleet", "roll", "--no-restart", "--exec", "true", timeout=120)
    stage.must("host", "cordon", "c", "--reason", "a fan")


def upgrade(stage):
    """One node at a time. Some are killed where the package would stop them, and some twice."""
    rng, cluster = stage.rng, stage.cluster

    def all_members_work():
        members = (stage.command("etcd", "status")["value"] or {}).get("members", [])
        return [each["state"] for each in members] == ["working"] * len(MEMBERS)

    assert cluster.take_snapshot(), "no snapshot was taken"
    cluster.program["operator"] = BIN / "caravan"
    for node in rng.sample(MEMBERS, 3) + rng.sample(HOSTS, 3):
        cluster.program[node] = BIN / "caravan"
        for again in range(rng.choice((1, 1, 2))):
            time.sleep(rng.uniform(0, 0.5))
            cluster.end(node, signal.SIGKILL if again or rng.random() < 0.3 else signal.SIGTERM)
            if node in MEMBERS:
                cluster.switch_off(node)
            (cluster.start_member if node in MEMBERS else cluster.start_agent)(node)
        back = all_members_work if node in MEMBERS else stage.is_settled
        assert wait_for(back, 60, 0.3), f"{node} did not come back"


def upgrade_ledger(stage):
    """The release's VMs are then saved or drained under faults, and their hosts rebooted."""
    rng, saw = stage.rng, collections.defaultdict(list)
    make_history(stage)
    with ledgers_on_a(stage, 3, saw) as vms:
        before = stored(stage)
        upgrade(stage)
        wait_for(lambda: before <= stored(stage), 15, 1)
        saw["untrue"] += [f"the upgrade lost {row}" for row in sorted(before - stored(stage))]
        for who, certs in stage.outsiders[1:]:
            if stage.cluster.raw("vm", "list", "--certs", certs).returncode == 0:
                saw["untrue"].append(f"a {who} operator is answered")
        names = set(stage.vms)
        for host in rng.sample(HOSTS, 3) * 2:
            stage.must("host", "uncordon", *HOSTS)
            flags = ["--mode", rng.choice(MODES), "--bandwidth", "100mbit"]
            flags = rng.choice((flags, flags, ["--to-disk"]))
            done = under_faults(stage, ["drain", host, *flags], 1)
            if done["code"] == 0:
                reboot(stage, host)
            stage.heal()
            resume_saved(stage)
            take_stock(stage, vms, saw, done)
        stage.look()
        alive = {name for name, vm in stage.vms.items() if vm["state"] in ("running", "paused")}
        saw["missing"] += sorted(names - alive)
    return summary(saw, *KEYS)


upgrade_ledger.needs = {"settings": ["release"], "namesakes": False}
DRILLS = (upgrade_ledger,)
