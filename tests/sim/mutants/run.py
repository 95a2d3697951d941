#!/usr/bin/python3
"""Plants each bug of mutants.toml in a scratch copy of the project, and expects it to be caught."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from contextlib import contextmanager
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROJECT = HERE.parents[2]
SEEDS = 10_000  # As in CI.


def output_of(*command):
    return subprocess.run(command, capture_output=True, text=True, errors="replace")


def must(*command):
    done = output_of(*command)
    if done.returncode != 0:
        sys.exit(f"{' '.join(map(str, command))} failed:\n{done.stdout}{done.stderr}")


def edited(text, old, new):
    pattern = r"\s+".join(map(re.escape, old.split()))
    result, count = re.subn(pattern, lambda _: new, text)
    if count != 1:
        sys.exit(f"mutants.toml is out of date: this occurs {count} times, not once: {old}")
    return result


@contextmanager
def planted(edits, tree):
    originals = {file: (tree / file).read_text() for file, _, _ in edits}
    for file, old, new in edits:
        (tree / file).write_text(edited((tree / file).read_text(), old, new))
    yield
    for file, text in originals.items():
        (tree / file).write_text(text)


def failing_tests(build, jobs, program, folder, *choice):
    must("ninja", "-C", build, f"-j{jobs}", program)
    tests = output_of("ctest", "--test-dir", build / folder, *choice, f"-j{jobs}")
    return ", ".join(re.findall(r"^\s+\d+ - (\S+)", tests.stdout, re.MULTILINE))


# Each judge says what fails, which is nothing if it has missed the bug.


def seeds(build, jobs):
    must("ninja", "-C", build, f"-j{jobs}", "simulate")
    run = output_of(
        build / "test/simulate", f"--seeds={SEEDS}", f"--jobs={jobs}", "--most-failures=1"
    )
    return "".join(re.findall(r"^seed \d+: .*", run.stdout, re.MULTILINE)[:1])


def scripted(build, jobs):
    return failing_tests(build, jobs, "sim_test", "tests/sim", "-E", "Simulation")


def exploration(build, jobs):
    return failing_tests(build, jobs, "explore_test", "tests/explore")


def outcomes(build, jobs):
    return failing_tests(build, jobs, "outcomes_test", "tests/outcomes")


def judges_of(mutant):
    """The first must catch it. What the others say is only reported."""
    if only := mutant.get("caught_by"):
        return [{"scripted": scripted, "outcomes": outcomes}[only]]
    in_protocol = any("/protocol/" in file for file, _, _ in mutant["edits"])
    return [seeds, scripted, exploration] if in_protocol else [seeds, scripted]


def main():
    mutants = tomllib.loads((HERE / "mutants.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"all by default: {', '.join(mutants)}")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--check", action="store_true", help="only see that the edits still apply")
    options = parser.parse_args()
    if unknown := set(options.names) - set(mutants):
        parser.error(f"no mutant is named {', '.join(unknown)}")

    for mutant in mutants.values():
        for file, old, new in mutant["edits"]:
            edited((PROJECT / file).read_text(), old, new)
    if options.check:
        return

    missed = []
    with tempfile.TemporaryDirectory() as scratch:
        tree = Path(scratch) / "caravan"
        shutil.copytree(PROJECT, tree, ignore=shutil.ignore_patterns(".git", "build", "build-*"))
        must("cmake", "-S", tree, "--preset", "release")
        build, names = tree / "build", options.names or mutants
        for judge in {judge for name in names for judge in judges_of(mutants[name])}:
            if failure := judge(build, options.jobs):
                sys.exit(f"something fails with no bug planted: {failure}")

        for name in names:
            print(f"{name}: {mutants[name]['what']}")
            with planted(mutants[name]["edits"], tree):
                for rank, judge in enumerate(judges_of(mutants[name])):
                    failure = judge(build, options.jobs)
                    print(f"  {judge.__name__}: {failure or 'missed'}", flush=True)
                    if rank == 0 and not failure:
                        missed.append(name)
    if missed:
        sys.exit(f"missed: {', '.join(missed)}")


if __name__ == "__main__":
    main()
