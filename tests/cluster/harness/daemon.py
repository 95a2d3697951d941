"""Processes that a test starts, and how to wait for things without counting on speed."""

import contextlib
import os
import re
import signal
import subprocess
import time
from pathlib import Path

PATIENCE_S = int(os.environ.get("CARAVAN_PATIENCE_S", 60))  # An emulated host needs more.
_LEAST_PAUSE_S = 0.02
_UNSOUND = re.compile(r"broken invariant|Sanitizer|runtime error:|terminate called")
_STATE, _THREADS, _START_TIME, _EXIT_SIGNAL = 0, 17, 19, 35  # In /proc/PID/stat, after the name.


def wait_until(condition, what, within_s=PATIENCE_S, longest_pause_s=0.25):
    """Polls `condition` and returns its first true value.

    A condition that starts a program is asked less often as the wait grows, so that waiting takes
    little of a processor. No pause carries the last look further past the deadline than the least.
    """
    began = time.monotonic()
    deadline = began + within_s
    while True:
        asked_at = time.monotonic()
        if value := condition():
            return value
        assert asked_at < deadline, f"waited {within_s:.1f} s for {what}"
        now = time.monotonic()
        pause = min(4 * (now - asked_at), (now - began) / 8, longest_pause_s, deadline - now)
        time.sleep(max(pause, _LEAST_PAUSE_S))


def assert_sound(log, origin):
    """Fails if the text shows a sanitizer's report or a broken invariant."""
    if found := _UNSOUND.search(log):
        raise AssertionError(f"{origin}:\n{log[max(0, found.start() - 500):][:8000]}")


def output_of(*command, **options):
    """What a command that must succeed prints, on either stream."""
    done = subprocess.run(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options
    )
    assert done.returncode == 0, done.stdout
    return done.stdout


def process_state(pid):
    """Its letter in `ps`, or None if it is gone. It is a zombie only once every thread has ended.

    `ps` says so as soon as the first has, while the others may still hold its files and ports.
    A busy machine gives each number out again within seconds, nearly always to a thread.
    """
    fields = _stat(f"/proc/{pid}")
    if not fields or fields[_EXIT_SIGNAL] == "-1":  # Only a thread has none.
        return None
    return "R" if fields[_STATE] == "Z" and int(fields[_THREADS]) > 1 else fields[_STATE]


def watch_end(pid):
    """Call it while the process lives. It returns a function that says whether that has ended."""

    def birth():
        return _stat(f"/proc/{pid}")[_START_TIME : _START_TIME + 1]

    born = birth()
    return lambda: process_state(pid) in (None, "Z", "X") or birth() != born


def thread_states(pid):
    """The letters of its living threads."""
    try:
        threads = list(Path(f"/proc/{pid}/task").iterdir())
    except OSError:
        return set()
    return {fields[_STATE] for fields in map(_stat, threads) if fields} - {"Z", "X"}


def _stat(folder):
    try:
        return Path(folder, "stat").read_text().rpartition(")")[2].split()
    except OSError:  # It may end at any moment.
        return []


def _living_members(groups):
    """This takes longer the more processes the machine has, so no agent may be held for it."""
    members = set()
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(pid) in groups and process_state(pid) not in (None, "Z"):
                members.add(pid)
    return members


class Daemon:
    """A command in a process group of its own. Each `start` makes a new group.

    A `with` block starts it, and closes it at the end.

    Leaders are not reaped before `close`, so a group's number cannot come to mean another's.
    """

    def __init__(self, command, directory, environment=None):
        self.command = [str(word) for word in command]
        self.directory = directory
        self.log_path = directory / "log"
        self._environment = environment
        self._leaders = []
        directory.mkdir(parents=True, exist_ok=True)

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            stack.callback(self.close)
            self.start()
            stack.pop_all()
        return self

    def __exit__(self, *_):
        self.close()

    def start(self):
        with self.log_path.open("ab") as log:
            self._leaders.append(
                subprocess.Popen(
                    self.command,
                    cwd=self.directory,
                    env=self._environment,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
            )

    @property
    def pid(self):
        return self._leaders[-1].pid

    def running(self):
        """Whether the process that `start` made is alive, frozen or not."""
        return self._ending() is None

    def exit_code(self):
        """None while it runs, or if a signal ended it."""
        ending = self._ending()
        return ending.si_status if ending and ending.si_code == os.CLD_EXITED else None

    def followers(self):
        """The other living processes of its group."""
        return _living_members({self.pid}) - {self.pid}

    def children(self):
        """Those that the process has started. No other process of the machine is looked at."""
        pids = set()
        for task in Path(f"/proc/{self.pid}/task").iterdir():
            with contextlib.suppress(OSError):  # A thread may end at any moment.
                pids.update(map(int, (task / "children").read_text().split()))
        return pids

    def log(self):
        return self.log_path.read_text(errors="replace")

    def wait_for_log(self, text):
        """An agent logs in the background, so it may answer before the line is there."""
        wait_until(lambda: text in self.log(), f"{self.log_path} to say '{text}'")
        return self.log()

    def interrupt(self):
        """Asks the process to end, and waits until it has."""
        os.kill(self.pid, signal.SIGTERM)
        wait_until(lambda: not self.running(), "the process to end")

    def freeze(self):
        self._signal_groups(signal.SIGSTOP)
        self._wait_until_frozen()

    def thaw(self):
        self._signal_groups(signal.SIGCONT)

    def kill(self):
        """Kills the process and all that it and its forerunners started."""
        groups = {leader.pid for leader in self._leaders}
        self._signal_groups(signal.SIGKILL)
        wait_until(lambda: not _living_members(groups), "the processes to end")

    def kill_leader(self):
        """All that `kill` need do for a process that starts no others, and in a bounded time."""
        os.kill(self.pid, signal.SIGKILL)
        os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOWAIT)

    def close(self):
        self.kill()
        while self._leaders:
            self._leaders.pop().wait()

    def _ending(self):
        return os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)

    def _wait_until_frozen(self):
        """A signal is only asked for, and on a busy machine other threads run on for a while."""
        # A thread that starts a program waits in the kernel for it, and that is frozen too.
        # Once another has stopped, it cannot return from there.
        frozen = (set(), {"T"}, {"T", "D"})
        wait_until(lambda: thread_states(self.pid) in frozen, "the process to freeze")

    def _signal_groups(self, number):
        for leader in self._leaders:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(leader.pid, number)
