"""For orders that meet faults, and for restores of etcd."""

import shutil

from lab import wait

TWO = {"a": "64MiB", "b": "64MiB"}
QUIET = ("--writes-per-s", 1, "--reads-per-s", 1)


def make_vms(lab, *names, host="a", size="1MiB", flags=()):
    lab.cli("template", "create", "t", "--host", host, "--size", size)
    for name in names:
        lab.cli("vm", "create", name, "--host", host, "--template", "t", *QUIET, *flags)


def said(done):
    output = (done.stderr.strip() or done.stdout.strip() or b"-").decode(errors="replace")
    return f"exits with {done.returncode} ({output.splitlines()[-1][:170]})"


def restart_agent(lab, host):
    lab.agents[host].terminate()
    lab.agents[host].wait()
    lab.start(host)
    assert wait(
        lambda: (lab.json("host", "show", host) or {}).get("pid") == lab.agents[host].pid, 25
    ), f"{host} did not come back"


def snapshot(lab):
    lab.cli("etcd", "snapshot", lab.dir / "snapshot")


def restore(lab):
    lab.etcd.terminate()
    lab.etcd.wait()
    shutil.rmtree(lab.dir / "etcd")
    lab.cli(
        "etcd",
        "restore",
        lab.dir / "snapshot",
        "--name",
        "one",
        "--members",
        f"one={lab.ip['ctl']}:2380",
        "--data-dir",
        lab.dir / "etcd",
    )
    lab.start_etcd()
    assert wait(lambda: lab.json("host", "list"), 30), "etcd did not come back"
