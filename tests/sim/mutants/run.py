#!/usr/bin/python3
"""Plants each bug of mutants.toml in a scratch copy of the project, and expects it to be caught.

A catch counts only if the same seed or test passes in the project's own build, without the bug.
"""

import argparse
import os
import queue
import re
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROJECT = HERE.parents[2]


class Failure(Exception):
    pass


def output_of(*command):
    return subprocess.run(command, capture_output=True, text=True, errors="replace")


def must(*command):
    done = output_of(*command)
    if done.returncode != 0:
        raise Failure(f"{' '.join(map(str, command))} failed:\n{done.stdout}{done.stderr}")


def build(tree, jobs, *programs):
    if not (tree / "build/build.ninja").exists():
        must("cmake", "-S", tree, "--preset", "release")
    must("flock", tree / "build", "ninja", "-C", tree / "build", "--quiet", f"-j{jobs}", *programs)


def edited(edits):
    """The new text of each file that the edits touch."""
    texts = {file: (PROJECT / file).read_text() for file, _, _ in edits}
    for file, old, new in edits:
        pattern = r"\s+".join(map(re.escape, old.split()))
        texts[file], count = re.subn(pattern, lambda _: new, texts[file])
        if count != 1:
            raise Failure(f"mutants.toml is out of date: this occurs {count} times: {old}")
    return texts


@contextmanager
def planted(edits, tree):
    texts = edited(edits)
    try:
        for file, text in texts.items():
            (tree / file).write_text(text)
        yield
    finally:
        for file in texts:
            shutil.copyfile(PROJECT / file, tree / file)


# A judge runs all of its cases, or only one, and stops at the first that fails. It returns that
# case and what to say of it, or None.


@dataclass
class Seeds:
    seeds: int  # As in CI.
    flags: tuple = ()
    program = "simulate"

    def first_failure(self, tree, jobs, only=None):
        choice = [f"--from={only}", "--seeds=1"] if only else [f"--seeds={self.seeds}"]
        choice += self.flags
        run = output_of(
            tree / "build/test/simulate", *choice, f"--jobs={jobs}", "--most-failures=1"
        )
        found = re.search(r"^seed (\d+): .*", run.stdout, re.MULTILINE)
        return found and (found[1], found[0])


@dataclass
class Tests:
    program: str
    folder: str
    names: str = "."

    def first_failure(self, tree, jobs, only=None):
        choice = ["-R", f"^{re.escape(only)}$"] if only else ["-R", self.names, "-E", "^Simulation"]
        folder = tree / "build" / self.folder
        run = output_of("ctest", "--test-dir", folder, *choice, f"-j{jobs}", "--stop-on-failure")
        found = re.search(r"^\s+\d+ - (\S+)", run.stdout, re.MULTILINE)
        return found and (found[1], found[1])


JUDGES = {
    "seeds": Seeds(12_000),
    "random-planner": Seeds(1800, ("--random-planner",)),
    "scripted": Tests("sim_test", "tests/sim"),
    "exploration": Tests("explore_test", "tests/explore"),
    "any-policy": Tests("explore_test", "tests/explore", "^AnyPolicy"),
    "outcomes": Tests("outcomes_test", "tests/outcomes"),
}


def catch(mutant, judge, tree, jobs):
    # Others run beside this, and a compiler takes far more memory than a seed.
    with planted(mutant["edits"], tree):
        build(tree, max(jobs // 4, 1), judge.program)
        failure = judge.first_failure(tree, max(jobs // 2, 1))
    if not failure:
        raise Failure(f"{judge.program} misses it. {mutant['what']}")
    case, account = failure
    if judge.first_failure(PROJECT, jobs, only=case):
        raise Failure(f"this fails without the bug too: {account}")
    return account


def catch_all(mutants, judges, jobs, scratch):
    """Returns the names of those that were not caught."""
    # Most bugs are in one file, which one core compiles, so several are planted side by side.
    at_once = max(jobs // 3, 1)
    trees = queue.LifoQueue()
    for number in range(at_once):
        trees.put(scratch / str(number))

    def attempt(name):
        tree, began = trees.get(), time.monotonic()
        try:
            if not tree.exists():
                ignored = shutil.ignore_patterns(".git", "build", "build-*")
                shutil.copytree(PROJECT, tree, ignore=ignored)
            account = catch(mutants[name], judges[name], tree, jobs)
            return f"({time.monotonic() - began:.0f} s) {account:.120}"
        finally:
            trees.put(tree)

    # A bug in a header takes longest to build, so those go first.
    def in_header(name):
        return any(file.endswith(".h") for file, _, _ in mutants[name]["edits"])

    missed = []
    with ThreadPoolExecutor(at_once) as pool:
        order = sorted(mutants, key=in_header, reverse=True)
        attempts = {pool.submit(attempt, name): name for name in order}
        for done in as_completed(attempts):
            try:
                print(f"caught {attempts[done]} {done.result()}", flush=True)
            except Failure as failure:
                print(f"NOT CAUGHT {attempts[done]}: {failure}", flush=True)
                missed.append(attempts[done])
    return missed


def main():
    mutants = tomllib.loads((HERE / "mutants.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"all by default: {', '.join(mutants)}")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    # This shows what another judge would catch; the gain was not measured. It is off because each
    # bug names its own. Give it to compare judges. No journal entry discusses it.
    parser.add_argument("--judge", choices=JUDGES, help="in place of the one that each names")
    # This saves the builds; the gain was not measured. It is off because it shows no bug to be
    # caught. Turn it on after editing quoted code. No journal entry discusses it.
    parser.add_argument("--check", action="store_true", help="only see that the edits still apply")
    options = parser.parse_args()
    if unknown := set(options.names) - set(mutants):
        parser.error(f"no mutant is named {', '.join(unknown)}")
    mutants = {name: mutants[name] for name in options.names or mutants}

    if options.check:
        for mutant in mutants.values():
            edited(mutant["edits"])
        return

    judges = {
        name: JUDGES[options.judge or mutant.get("caught_by", "seeds")]
        for name, mutant in mutants.items()
    }
    # This also fills the compiler's cache, from which the scratch copies are built.
    build(PROJECT, options.jobs, *{judge.program for judge in judges.values()})
    with tempfile.TemporaryDirectory() as scratch:
        missed = catch_all(mutants, judges, options.jobs, Path(scratch))
    if missed:
        raise Failure(f"not caught: {' '.join(missed)}")
    print(f"All {len(mutants)} were caught.")


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        sys.exit(str(failure))
