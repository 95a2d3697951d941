"""Expects each script here to show its defect. Only `./dev defects` collects this file.

A script exits with 0 after "holds:", and with 1 after "FAULT:". Any other end shows nothing.
The scripts number the promises as tests/check/PROMISES.md does, and quote the guides of 0.1.0.
"""

import subprocess
import sys
from pathlib import Path

import pytest
from harness import ROOT
from test_known_defects import Defect, promise

INTERPRETERS = {".py": [sys.executable, "-B"], ".sh": ["bash"]}

# These race the programs or time them, and so may miss their defects.
TIMED = {
    "many-migrations-at-once-lose-their-links",
    "memory-in-gaps-returns-slowly",
}


def expected_to_fail(script):
    mark = pytest.mark.xfail(strict=script.stem not in TIMED, raises=Defect, reason="it is open")
    return pytest.param(script, id=script.stem, marks=mark)


@pytest.mark.timeout(660)
@pytest.mark.parametrize("script", map(expected_to_fail, sorted(Path(__file__).parent.glob("*-*"))))
def test_the_promise_holds(script):
    words = ["timeout", "--kill-after=30", "600", *INTERPRETERS[script.suffix], script]
    done = subprocess.run(
        words, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, errors="replace"
    )
    verdict, _, seen = done.stdout.strip().rpartition("\n")[2].partition(": ")
    assert (verdict, done.returncode) in (("holds", 0), ("FAULT", 1)), done.stdout
    promise(verdict == "holds", seen)
