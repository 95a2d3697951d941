"""Tells one episode of a record in order: faults, orders, the agents' logs, and what each
VM's addresses answered.

Usage: timeline.py FOLDER EPISODE [VM...]. Times are in seconds from the episode's start.
"""

import re
import sys
from pathlib import Path

from record import HOSTS, Record, log_time
from story import Story


def lines(folder, story, episode, vms):
    for fault in episode.faults:
        what = " ".join(
            str(fault[key])
            for key in ("kind", "host", "vm", "members", "kbit", "point")
            if fault.get(key)
        )
        yield fault["t"], f"FAULT {what}"
        yield fault["end"], f"HEAL  {what}" + f", with its state folder {fault.get('folder')}" * (
            fault.get("folder", "kept") != "kept"
        )
    for command in episode.events("command"):
        if command["words"][1] != "list":
            yield command["t"], "$ caravan " + " ".join(command["words"])
            yield command["end"], (
                f"$ {' '.join(command['words'][:2])}: exit code {command['code']} "
                f"{command['said'][-200:]!r}"
            )
    for host in HOSTS:
        for stamp, text in re.findall(
            r"^time=(\S+) level=\w+ host=\w+ (.*)", (folder / f"{host}.log").read_text(), re.M
        ):
            yield log_time(stamp) - story.plan["clock_offset"], f"{host}: {text}"
    for vm in vms:
        last = {}
        for each in story.record.requests[vm]:
            if (
                last.get(each.address) != (answer := (each.outcome, each.target))
                and each.outcome != "unknown"
            ):
                last[each.address] = answer
                yield each.end, f"{vm} at {each.address}: {each.outcome} {each.target.strip('-')}"
        for start, end in story.silences(vm, episode.start, episode.end):
            if end - start > 0.5:
                yield start, f"{vm} is silent for {end - start:.2f} s"


def main(folder, number, *vms):
    story = Story(Record.load(Path(folder)))
    episode = story.episodes[int(number)]
    print(episode.describe())
    for moment, line in sorted(lines(Path(folder), story, episode, vms)):
        if episode.start <= moment <= episode.end:
            print(f"{moment - episode.start:8.3f} {line}")


if __name__ == "__main__":
    main(*sys.argv[1:])
