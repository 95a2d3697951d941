#!/usr/bin/env python3
"""Fails if a file reaches behind the hypervisor boundary, directly or through other headers."""

import functools
import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PROCESS = "src/hypervisor/process/"
BACKENDS = (PROCESS, "src/hypervisor/simulated/", "src/hypervisor/qemu/")
AGENT = tuple(
    f"src/agent/{name}/" for name in ("disks", "drain", "host", "migrations", "templates", "vms")
)
INSIDES = tuple(
    f"{PROCESS}abi/{name}.h"
    for name in ("control_block", "dirty_log", "gate", "guest_region", "page_table", "read_set")
)
# The simulator and the fuzzers stand in for its process, and the benchmark replays it.
MAY_SEE_INSIDES = (*BACKENDS, "src/lab/bench/", "tests/sim/", "tests/outcomes/", "tests/fuzz/")
MAY_SEE_NONE_OF_IT = ("src/migration/", *AGENT, "src/hypervisor/", "tests/boundary/")


@functools.cache
def includes(file):
    names = re.findall(r'^#include "(.+)"', (ROOT / file).read_text(), re.MULTILINE)
    folders = ("src", "tests", Path(file).parent)
    paths = (f"{folder}/{name}" for name in names for folder in folders)
    return [path for path in paths if (ROOT / path).exists()]


@functools.cache
def chain(file, forbidden):
    """The includes that lead from the file to a forbidden one, if any do."""
    if file.startswith(forbidden):
        return [file]
    rest = next(filter(None, (chain(each, forbidden) for each in includes(file))), None)
    return rest and [file, *rest]


def main():
    breaches = []
    for path in sorted([*ROOT.glob("src/**/*"), *ROOT.glob("tests/**/*")]):
        file = str(path.relative_to(ROOT))
        if path.suffix in (".h", ".cc") and not file.startswith(MAY_SEE_INSIDES):
            breaches.append(
                chain(file, BACKENDS if file.startswith(MAY_SEE_NONE_OF_IT) else INSIDES)
            )
    return "\n".join(" includes ".join(breach) for breach in breaches if breach) or None


if __name__ == "__main__":
    sys.exit(main())
