"""A pytest plugin that sums up the faulted drains at the end of a run."""

import collections

from .catalogue import PHASES

_OUTCOMES = ("committed", "aborted", "refused", "unrecorded")


def pytest_terminal_summary(terminalreporter):
    reports = terminalreporter.stats.get("passed", ())
    trials = [value for each in reports for key, value in each.user_properties if key == "trial"]
    if not trials:
        return
    say = terminalreporter.write_line
    terminalreporter.section(f"{len(trials)} faulted drains passed, seed {trials[0]['seed']}")
    say("".join(f"{title:>12}" for title in ("struck in", *_OUTCOMES)))
    counts = collections.Counter((trial["phase"], trial["outcome"]) for trial in trials)
    for phase in PHASES:
        say(f"{phase:>12}" + "".join(f"{counts[phase, outcome]:>12}" for outcome in _OUTCOMES))
    for key in ("mode", "faults", "guests", "resumes", "exit"):
        say(f"by {key}: {dict(collections.Counter(trial[key] for trial in trials))}")
    say(f"{sum(trial['rebooted'] for trial in trials)} sources were switched off on exit code 0")
    exact = sum(trial["exact"] for trial in trials)
    say(f"{exact} struck with an agent held at their fault point, the others at a random time")
    overheld = sum(trial["overheld"] for trial in trials)
    say(f"{overheld} held it for longer than a lease, and were judged with that as a further fault")
    say(f"{sum(trial['requests'] for trial in trials)} clients' requests were checked")
    for key, what in (
        ("silence_s", "silence of a guest"),
        ("prompt_s", "silence where a second is promised, less what the machine explains"),
        ("freed_s", "time to see frames freed"),
    ):
        say(f"longest {what}: {max(trial.get(key, 0) for trial in trials):.2f} s")
