"""Holds a record to the numbered promises of PROMISES.md. Usage: judge.py FOLDER..."""

import collections
import sys
from pathlib import Path

import judge_clients
import judge_memory
import judge_reports
from record import Record
from story import Story

Finding = collections.namedtuple("Finding", "promise what where machine")


class Verdicts:
    """A finding is put down to the `machine` if its stalls could explain it.

    It is then no violation.
    """

    def __init__(self, story):
        self.story, self.promises, self.findings = story, set(), {}

    def judged(self, *promises):
        self.promises.update(promises)

    def broken(self, promise, what, at=None, machine=False):
        """Keeps the first finding of each promise in each episode."""
        episodes = [each for each in self.story.episodes if at is not None and each.start <= at]
        where = episodes[-1].describe() if episodes else ""
        self.promises.add(promise)
        self.findings.setdefault((promise, where, machine), Finding(promise, what, where, machine))

    def timed(self, promise, start, end, limit, what):
        """Says whether a span outlasted its limit."""
        if end - start <= limit:
            return False
        late = self.story.lateness(start, end)
        began = max(
            (each.start for each in self.story.episodes if each.start <= start), default=start
        )
        what += (
            f" for {end - start:.2f} s from {start - began:.1f} (limit {limit:.1f}; the machine "
            f"was {late:.2f} s late)"
        )
        self.broken(
            promise, what, start, machine=end - start - self.story.allowance(start, end) <= limit
        )
        return True


def judge(record):
    story = Story(record)
    verdicts = Verdicts(story)
    for each in judge_clients.JUDGES + judge_memory.JUDGES + judge_reports.JUDGES:
        each(story, verdicts)
    return verdicts


def describe(finding):
    return (
        f"{'machine' if finding.machine else 'BROKEN '} {finding.promise:2}: {finding.what} "
        f"[{finding.where}]"
    )


if __name__ == "__main__":
    for folder in sys.argv[1:]:
        for finding in judge(Record.load(Path(folder))).findings.values():
            print(Path(folder).name, describe(finding))
