"""For a registry of three members. A script that imports this starts again in namespaces."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from time import sleep

from lab import BIN, sh, wait

if os.getpid() != 1:  # Namespaces of its own, in which every process ends with the case.
    os.execvp(
        "unshare",
        [
            "unshare",
            "--net",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            sys.executable,
            "-uB",
            *sys.argv,
        ],
    )
D = Path(tempfile.mkdtemp())
atexit.register(shutil.rmtree, D, ignore_errors=True)
os.chdir(D)
CERTS = D / "certs"
M = {"one": "10.99.0.1", "two": "10.99.0.2", "three": "10.99.0.3"}
IP = {}
P = {}
MEMBERS = ",".join(f"{n}={ip}:2380" for n, ip in M.items())
os.environ.update(
    HOME=str(D),
    CARAVAN_HOME=str(D / "home"),
    CARAVAN_CERTS=str(CERTS),
    CARAVAN_ETCD=",".join(f"https://{ip}:2379" for ip in M.values()),
)


def run(command, t=90):
    return subprocess.run(
        f"timeout {t} {BIN} {command}",
        shell=True,
        capture_output=True,
        text=True,
        errors="replace",
        stdin=subprocess.DEVNULL,
    )


def say(command, t=90):
    r = run(command, t)
    print(
        f"$ caravan {command} -> {r.returncode}\n{(r.stdout + r.stderr).rstrip()}".replace(
            f"{D}/", ""
        )
    )
    return r


def ok(command):
    r = run(command)
    assert r.returncode == 0, (command, r.stdout, r.stderr)
    return r.stdout


def js(command):
    try:
        return json.loads(run(command + " -o json").stdout)
    except ValueError:
        return None


def ls(command):
    r = js(command)
    return r if isinstance(r, list) else []


def bg(name, command):
    P[name] = subprocess.Popen(
        "exec " + command,
        shell=True,
        stdin=subprocess.DEVNULL,
        stdout=open(name + ".log", "a"),
        stderr=subprocess.STDOUT,
        start_new_session=True,
    )
    return P[name]


def stop(*names, sig=15):
    for n in names:
        P[n].send_signal(sig)
    for n in names:
        P[n].wait(60)


def member(n, data=None):
    ip = M[n]
    data = data or D / n
    return bg(
        n,
        (
            f"{BIN} etcd serve --name {n} --listen {ip}:2379 --members {MEMBERS} --data-dir"
            f" {data} --certs {D}/mcerts"
        ),
    )


def members():
    for n in M:
        member(n)


def working():
    assert wait(
        lambda: sum(m["state"] == "working" for m in (js("etcd status") or {}).get("members", []))
        == 3,
        60,
    ), say("etcd status")


def issue(h):
    ok(f"certs issue certs --host {h}")
    sh(f"mkdir -p c-{h} fp-{h}; cp certs/{{ca.crt,host-{h}.*}} c-{h}")


def machine(h):
    IP[h] = f"10.99.0.{11 + len(IP)}"
    issue(h)
    sh(
        f"ip netns add {h}; ip -n {h} link set lo up; ip link add to-{h} type veth peer name eth0"
        f" netns {h}; ip link set to-{h} master br0 up; ip -n {h} addr add {IP[h]}/24 dev eth0; ip"
        f" -n {h} link set eth0 up"
    )


def agent(h, site="x"):
    bg(
        h,
        (
            f"env CARAVAN_FAULT_POINTS={D}/fp-{h} nsenter --net=/run/netns/{h} {BIN} agent --name"
            f" {h} --listen {IP[h]}:7400 --memory 256MiB --state-dir {D}/{h} --label"
            f" site={site} --certs {D}/c-{h}"
        ),
    )


def ready(*hs):
    for h in hs:
        assert wait(
            lambda: (js(f"host show {h}") or {}).get("pid") == P[h].pid
        ), f"{h} did not start: " + sh(f"tail -5 {h}.log")


def up(*hs):
    for h in hs:
        agent(h)
    ready(*hs)


def link(h, on):
    sh(f"ip link set to-{h} {'master br0' if on else 'nomaster'}")


def fleet(hosts):
    sh(
        "mkdir -p /run/netns; mount -t tmpfs none /run/netns; ip link set lo up; ip link add br0"
        " address 02:00:00:00:00:01 type bridge; ip link set br0 up;"
        + "".join(f"ip addr add {ip}/24 dev br0;" for ip in M.values())
    )
    ok("certs init certs")
    ok("certs issue certs --etcd-address " + ",".join(M.values()))
    sh("mkdir mcerts; cp certs/{ca.crt,ca.crl,etcd.*} mcerts")
    for h in hosts:
        machine(h)
    members()
    working()
    up(*hosts)


def recovered(t=40):
    return wait(lambda: (js("etcd recovery") or {}).get("recovering") is False, t)


def restore(file):
    stop(*M)
    for n in M:
        ok(f"etcd restore {file} --name {n} --members {MEMBERS} --data-dir {D}/{n}")
    members()
    working()


def vms():
    return {v["name"]: v for v in ls("vm list")}


def ask(address, command):
    return subprocess.run(
        f"timeout 2 redis-cli -u redis://{address} {command}",
        shell=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    ).stdout.strip()


def strand(src, dst, what=None):
    """The destination is cut off between its list and its word, and the move is cancelled: the
    source's copies go into quarantine."""
    Path(f"fp-{dst}/confirmed").touch()
    m = js(f"{what or 'drain ' + src} --to {dst} --detach")["id"]
    while open(f"/proc/{P[dst].pid}/stat").read().rsplit(")", 1)[1].split()[0] != "T":
        sleep(0.005)
    link(dst, False)
    P[dst].send_signal(signal.SIGCONT)
    sleep(3)
    run(f"migration cancel {m}")
    assert wait(lambda: js(f"host show {src}").get("vms_set_aside")), "no copy went into quarantine"
    return m


def rules(n):
    r = js(f"rule list --etcd https://{M[n]}:2379")
    return [x["name"] for x in r] if isinstance(r, list) else None


def flip(n):
    db = D / n / "member/snap/db"
    b = db.read_bytes()
    assert b"/rules/dongle" in b
    db.write_bytes(b.replace(b"/rules/dongle", b"/ruler/dongle"))
