"""The benchmark's processes on one machine. Each has a folder, with its log and its pid."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path


def start(command: list[object], directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "log").open("ab") as log:
        process = subprocess.Popen(
            list(map(str, command)),
            cwd=directory,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    (directory / "pid").write_text(str(process.pid))


def leaders(directory: Path, pattern: str) -> list[int]:
    """A pid from a file is believed only while that process works in the file's folder."""
    pids = {int(file.read_text()): file.parent for file in directory.glob(f"{pattern}/pid")}
    found: list[int] = []
    for pid, folder in pids.items():
        with contextlib.suppress(OSError):
            found += [pid] if folder.samefile(f"/proc/{pid}/cwd") else []
    return found


def send(directory: Path, pattern: str, number: int = signal.SIGKILL) -> None:
    for pid in leaders(directory, pattern):
        os.killpg(pid, number)


def children(pid: int) -> list[int]:
    found: list[int] = []
    for file in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):  # A thread may end at any moment.
            found += map(int, file.read_text().split())
    return found


def cpu_s(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # As clock_getcpuclockid(3) names that clock.


def field(path: str, name: str) -> int:
    words = Path(path).read_text().split()
    return int(words[words.index(name) + 1])
