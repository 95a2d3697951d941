"""System calls that fail, by strace's injection."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path
from typing import NamedTuple

import pytest

from .daemon import wait_until


class Refusal(NamedTuple):
    """The `nth` of these calls in each thread fails. The programs that it starts are spared."""

    calls: str
    error: str
    nth: int = 1
    path: str = ""  # Only the calls that name it count.

    def __str__(self):
        return f"{self.calls.split(',')[0].lstrip('?')}-{self.error}-{self.nth}"

    def prefix(self, trace):
        """For a command that is yet to start. It keeps its process id."""
        return (*self._strace(trace), "--daemonize")

    @contextlib.contextmanager
    def within(self, pid, trace):
        """For a process that runs."""
        words = (*self._strace(trace), f"--attach={pid}")
        with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as tracer:
            try:
                wait_until(
                    lambda: tracer.poll() is not None or _tracers(pid) == {tracer.pid}, "strace"
                )
                if tracer.poll() and "not permitted" in tracer.stderr.read():
                    pytest.skip("this user may not trace a running process")
                yield
            finally:
                tracer.terminate()

    def _action(self):
        return f"error={self.error}:when={self.nth}"

    def _strace(self, trace):
        return (
            *("strace", "--follow-forks", "--detach-on=execve", "--quiet=all"),
            *("--interruptible=waiting", f"--output={trace}", "--output-append-mode"),
            f"--trace={self.calls}",
            f"--inject={self.calls}:{self._action()}",
            *([f"--trace-path={self.path}"] if self.path else []),
        )


class Delay(Refusal):
    """Each of the calls succeeds, after the time that is given in place of the error."""

    def _action(self):
        return f"delay_enter={self.error}"


def end_refusals(pid):
    """Of a process that was started with a Refusal's prefix."""
    for tracer in _tracers(pid) - {0}:
        with contextlib.suppress(ProcessLookupError):
            os.kill(tracer, signal.SIGTERM)
    wait_until(lambda: _tracers(pid) <= {0}, "strace to let go")


def count_refusals(trace):
    return trace.read_text(errors="replace").count("(INJECTED)") if trace.exists() else 0


def was_refused(trace):
    return count_refusals(trace) > 0


def _tracers(pid):
    tracers = set()
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                status = (thread / "status").read_text()
                tracers.add(int(status.partition("TracerPid:")[2].split()[0]))
    return tracers
