"""The drills of agents, members, templates and rolls. Each takes the Stage of drills.py."""

import contextlib
import os
import signal
import socket
import subprocess
import time
from time import monotonic as now

from cluster import BIN, ETCD, inside, wait_for
from record import HOSTS, IP, MEMBERS

PORTS = {"api": 7400, "data": 8900, "http": 7480}


def try_agent(stage, machine, port, folder, prefix=()):
    """Starts another agent named a. Says whether it has become the host's within 12 s."""
    command = [
        *inside(machine),
        *prefix,
        BIN / "caravan",
        "agent",
        "--name",
        "a",
        "--memory",
        "96MiB",
    ]
    command += ["--listen", f"{IP[machine]}:{port}", "--state-dir", stage.cluster.scratch / folder]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as agent:
        wait_for(lambda: agent.poll() is not None, 12)
        host = stage.command("host", "show", "a")["value"]
        agent.kill()
    return host["pid"] not in (0, stage.cluster.processes["a"].pid)


def second_agent(stage):
    """Another agent wants the name of one that runs, and then of one that is frozen."""
    vm = stage.vm()
    joined = [try_agent(stage, stage.rng.choice("ac"), 7420, "second")]
    stage.fault("agent_freeze", "a")
    time.sleep(stage.rng.choice((0, 7)))
    joined.append(try_agent(stage, "a", 7420, stage.rng.choice(("a", "second"))))
    stage.heal()
    return {"joined": joined, "untouched": stage.is_untouched(vm)}


def unknown_holder(stage):
    """An agent starts in a namespace of processes from which it cannot see the host's VM."""
    vm = stage.vm()
    stage.fault("agent_kill", "a")
    joined = try_agent(stage, "a", 7400, "a", "unshare --pid --kill-child --mount-proc".split())
    stage.heal()
    return {"joined": [joined], "untouched": stage.is_untouched(vm)}


def terminal(stage):
    """The agent's group gets what Ctrl-C and a closed terminal send."""
    vm, cluster, served = stage.vm(), stage.cluster, []
    for number in (signal.SIGINT, signal.SIGHUP):
        cluster.ended_by_us.add(cluster.processes["a"])
        for group in {os.getpgid(vm.pid), cluster.processes["a"].pid}:
            os.killpg(group, number)
        time.sleep(1)
        stage.fault("agent_stop", "a")
        served.append(stage.serves(vm.address))
        stage.heal()
        if not served[-1]:
            break
    return {"served": served, "untouched": stage.is_untouched(vm)}


def bad_folder(stage):
    """The state folders of both hosts are read-only or full during a move."""
    moving, staying = stage.vm(template="web"), stage.vm()
    for host in "ab":
        folder = stage.cluster.scratch / host
        if stage.rng.random() < 0.5:
            stage.mount(folder, "-o", "bind,ro", folder)
            continue
        small = folder.with_suffix(".small")
        small.mkdir(exist_ok=True)
        stage.mount(small, "-t", "tmpfs", "-o", "size=32m", "none")
        subprocess.run(["cp", "-aT", folder, small], check=True)
        with contextlib.suppress(OSError):
            (small / "filler").write_bytes(bytes(32 << 20))
        stage.mount(folder, "--bind", small)
    stage.command("migrate", moving.name, "--to", "b")
    stage.command("template", "create", "t0", "--host", "a", "--size", "1MiB")
    time.sleep(2)
    return {"states": [stage.shown(vm).get("state") for vm in (moving, staying)]}


def lost_file(stage):
    """The only file of a template is removed or damaged. Its host is drained and rebooted."""
    name, scratch = f"only{next(stage.numbers)}", stage.cluster.scratch
    stage.must("template", "create", name, "--host", "a", "--from", scratch / "image0")
    stage.vm(template="web")
    (file,) = (scratch / "a" / "templates").glob(f"{name}@*")
    if stage.rng.random() < 0.5:
        file.unlink()
    else:
        file.write_bytes(file.read_bytes()[:-5000] + bytes(5000))
    code = stage.command("drain", "a", "--to", "b")["code"]
    stage.fault("power_off", "a")
    stage.heal()
    copies = [each for each in stage.must("template", "list") if each["name"] == name]
    return {"code": code, "held": any(each["held"] and not each["problem"] for each in copies)}


def deleted_host(stage):
    """A host is deleted by force while it is frozen, and returns."""
    given_up, other = stage.vm("c", "web", clients=False), stage.vm()
    agent = stage.cluster.processes["c"]
    stage.cluster.ended_by_us.add(agent)
    stage.fault("host_freeze", "c")
    deletion = ("host", "delete", "c", "--force")
    assert wait_for(lambda: stage.command(*deletion)["code"] == 0, 30, 1), "it was not deleted"
    stage.healing.close()
    stopped = wait_for(lambda: agent.poll() is not None, 30)
    stage.fault("agent_kill", "c")
    stage.heal()
    ended = wait_for(lambda: not stage.cluster.pids("c", given_up.name), 30)
    state = stage.must("host", "show", "c")["state"]
    return {
        "stopped": stopped,
        "ended": ended,
        "state": state,
        "untouched": stage.is_untouched(other),
    }


def outage(stage):
    """A majority of the members is away, while somebody follows the events."""
    vm, output = stage.vm(), stage.cluster.scratch / "followed"
    with open(output, "w") as file:
        follower = subprocess.Popen([BIN / "caravan", "events", "--follow"], stdout=file)
    try:
        assert wait_for(output.read_text, 10), "no event was shown"
        stage.fault(stage.rng.choice(("etcd_kill", "etcd_freeze")), "a")
        order = stage.command("host", "cordon", "c")
        wait_for(lambda: stage.cluster.http("a", "/readyz")[0] == 503, 10)
        health = [stage.cluster.http("a", path)[0] for path in ("/healthz", "/readyz")]
        stage.heal()
        stage.order([vm.name], "vm", "label", vm.name, f"after={vm.life}")
        wait_for(lambda: f"after={vm.life}" in output.read_text(), 30)
    finally:
        follower.kill()
        follower.wait()
    return {
        "code": order["code"],
        "took": order["end"] - order["t"],
        "state": stage.must("host", "show", "c")["state"],
        "health": health,
        "followed": output.read_text().count(f"after={vm.life}"),
    }


def noise(stage):
    """Each of an agent's ports gets random bytes, and connections that say nothing."""
    vm, start = stage.vm(), now()
    silent = {
        name: socket.create_connection((IP["a"], PORTS[name]), 20)
        for name in ("data", "http", "api")
    }
    for port in [*PORTS.values()] * 20:
        with contextlib.suppress(OSError), socket.create_connection((IP["a"], port), 1) as each:
            each.sendall(stage.rng.randbytes(stage.rng.choice((1, 100, 100_000))))
    kept = {}
    for name, each in silent.items():
        with contextlib.suppress(OSError), each:
            while each.recv(4096):
                pass
        kept[name] = now() - start
    return {"kept": kept, "untouched": stage.is_untouched(vm)}


def damaged_record(stage):
    """etcd has records of a VM, a host and a rule that cannot be read."""
    vm, member = stage.vm(), stage.rng.choice(MEMBERS)

    def etcdctl(*words):
        command = ["etcdctl", "--endpoints=unix://etcd:0", *words]
        subprocess.run(command, cwd=stage.cluster.scratch / member / "run", check=True)

    nouns = ("vm", "host", "rule")
    for noun in nouns:
        etcdctl("put", f"/caravan/{noun}s/damaged", "\x7f\x7f\x7f")
        stage.healing.callback(etcdctl, "del", f"/caravan/{noun}s/damaged")
    listed = {noun: [each["name"] for each in stage.cluster.listing(noun)] for noun in nouns}
    missing = [
        name for noun, name in zip(nouns, (vm.name, "a", "pair")) if name not in listed[noun]
    ]
    return {"missing": missing, "untouched": stage.is_untouched(vm)}


def which_cluster(stage):
    """A flag and a variable name different clusters. `down` finds a folder that is not its own."""
    nowhere, home = "https://127.0.0.1:1", stage.cluster.scratch / "home"

    def code(*words, **variables):
        return subprocess.run(
            [BIN / "caravan", *words], env=os.environ | variables, timeout=45
        ).returncode

    (home / "cluster").mkdir(parents=True, exist_ok=True)
    (home / "cluster" / "notes").touch()
    code("down", CARAVAN_HOME=str(home))
    return {
        "right_flag": code("host", "list", "--etcd", ETCD, CARAVAN_ETCD=nowhere),
        "wrong_flag": code("host", "list", "--etcd", nowhere),
        "kept": (home / "cluster" / "notes").exists(),
    }


def roll(stage):
    """A roll passes an operator's cordon. It may lose its runner during the first drain."""
    vms, log = [stage.vm(template="web") for _ in range(3)], stage.cluster.scratch / "hooks"
    log.write_text("")
    stage.must("host", "cordon", "c")
    stamp = f'echo "$1" $(date +%s.%N) >>{log}'
    words = [
        "fleet",
        "roll",
        "--no-restart",
        "--exec",
        f"{stamp}; sleep 1; {stamp}",
        "--bandwidth",
        "4mbit",
    ]

    if stage.rng.random() < 0.6:
        with subprocess.Popen([BIN / "caravan", *words]) as runner:
            wait_for(lambda: stage.shown(vms[0]).get("state") == "migrating", 30)
            runner.kill()
    code = stage.cluster.command(*words, timeout=120)["code"]
    offset, hooks = time.time() - now(), {host: [] for host in HOSTS}
    for host, moment in map(str.split, log.read_text().splitlines()):
        hooks[host].append(float(moment) - offset)
    return {
        "code": code,
        "hooks": hooks,
        "lives": [vm.life for vm in vms],
        "homes": sorted({stage.shown(vm).get("host") for vm in vms}),
        "cordoned": [
            each["name"] for each in stage.must("host", "list") if each["state"] != "ready"
        ],
    }


DRILLS = (
    second_agent,
    unknown_holder,
    terminal,
    bad_folder,
    lost_file,
    deleted_host,
    outage,
    noise,
    damaged_record,
    which_cluster,
    roll,
)
