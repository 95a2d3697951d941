"""For agents that start, stop and adopt VMs."""

from lab import resp, wait

TWO = {"a": "512MiB", "b": "512MiB"}
IDLE = ("--writes-per-s", 0, "--reads-per-s", 0)


def make_vms(lab, *names, host="a", size="16MiB", flags=(), template="t"):
    lab.cli("template", "create", template, "--host", host, "--size", size)
    for name in names:
        lab.cli("vm", "create", name, "--host", host, "--template", template, *flags)
    return lab.vms()


def ask(address, *words, timeout=1):
    """The reply, or None."""
    try:
        return resp(address, *words, timeout=timeout)
    except OSError:
        return None


def serves(lab, host, within=20):
    """Whether the host's agent comes to answer."""
    return (
        wait(
            lambda: lab.agents[host].poll() is not None
            or lab.run("host", "check", host).returncode == 0,
            within,
            0.2,
        )
        and lab.agents[host].poll() is None
    )


def said(done):
    return " ".join((done.stderr or done.stdout).decode().split())[-200:]
