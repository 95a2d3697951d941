"""The `caravan` program."""

import json
import os
import subprocess
from pathlib import Path

from .daemon import Daemon, assert_sound

ROOT = Path(__file__).resolve().parents[3]
BIN = Path(os.environ.get("CARAVAN_BIN", ROOT / "build/bin")).resolve()
PATH = f"{BIN}:{os.environ['PATH']}"  # For scripts that say just `caravan`.

DONE, FAILED, BAD_INPUT, REFUSED, ABORTED, UNSETTLED = range(6)


class CommandFailed(AssertionError):
    pass


class Cli:
    """Runs `caravan` with `variables` as its only CARAVAN_ settings, and after `prefix`."""

    def __init__(self, prefix=(), program=BIN / "caravan", **variables):
        self._program = [*prefix, program]
        inherited = {k: v for k, v in os.environ.items() if not k.startswith("CARAVAN_")}
        self.environment = inherited | {k: str(v) for k, v in variables.items()}

    def __call__(self, *words, expect=DONE):
        """Returns the one JSON value that the command prints."""
        return json.loads(self.run(*words, "-o", "json", expect=expect).stdout)

    def run(self, *words, expect=DONE):
        """Returns the ended process: its output as bytes, and its errors as text.

        `expect` is the exit code, or a tuple of those allowed, or None for any.
        """
        done = subprocess.run(
            self.command(*words),
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
        )
        done.stderr = done.stderr.decode(errors="replace")
        said = " ".join(map(str, ("caravan", *words)))
        assert_sound(done.stderr, said)
        if expect is not None and done.returncode not in _as_tuple(expect):
            raise CommandFailed(
                f"`{said}` exited with {done.returncode}, not {expect}:\n"
                f"{done.stderr[-2000:]}{done.stdout[:4000].decode(errors='replace')}"
            )
        return done

    def error(self, *words, expect=BAD_INPUT):
        """Returns what a command that must fail says about it."""
        return self.run(*words, expect=expect).stderr

    def daemon(self, directory, *words):
        """The command as a Daemon that is not started yet, with its log in `directory`."""
        return Daemon(self.command(*words), directory, self.environment)

    def command(self, *words):
        return [str(word) for word in (*self._program, *words)]


def _as_tuple(value):
    return value if isinstance(value, tuple) else (value,)
