"""Tells a part of a churn trial in order.

Usage: churn_timeline.py FOLDER FROM TO PATTERN. Faults are always shown.
"""

import itertools
import re
import sys
from pathlib import Path

from record import HOSTS, Record, log_time

folder, start, end, pattern = (
    Path(sys.argv[1]),
    float(sys.argv[2]),
    float(sys.argv[3]),
    re.compile(sys.argv[4]),
)
record = Record.load(folder)
plan, lines, last = record.events["plan"][0], [], {}
zero = plan["t"]
for kind in ("fault", "held", "restore", "healed", "round", "exit", "failure"):
    for each in record.events[kind]:
        facts = (
            f"{key}={value - zero:.2f}" if isinstance(value, float) else f"{key}={value}"
            for key, value in each.items()
            if key not in ("t", "event") and value
        )
        lines.append((each["t"], f"** {kind} {' '.join(facts)}", True))
for each in record.events["process"]:
    lines.append(
        (
            each["t"],
            f"process {each['change']} {each['name']} {each['host']} {each['address']}",
            False,
        )
    )
for each in record.events["command"]:
    if each["words"][1] != "list":
        value = each["value"] if isinstance(each["value"], dict) else {}
        told = {
            key: value[key]
            for key in (
                "id",
                "state",
                "vms",
                "committed_vms",
                "lost_vms",
                "quarantined_vms",
                "may_still_run",
                "reason",
            )
            if value.get(key)
        }
        lines.append(
            (
                each["t"],
                f"$ {' '.join(each['words'])} -> {each['code']} at {each['end'] - zero:.2f} "
                f"{told or each['said'].strip()[-260:]}",
                False,
            )
        )
    for item in each["value"] if each["words"][1] == "list" and each["code"] == 0 else []:
        name = item.get("name") or item["id"]
        text = " ".join(
            str(item[key])
            for key in (
                "host",
                "state",
                "address",
                "note",
                "committed_vms",
                "quarantined_vms",
                "vms_set_aside",
                "reason",
            )
            if item.get(key)
        )
        if last.get(name) != text:
            lines.append((each["t"], f"listed by {each['end'] - zero:.2f}: {name} {text}", False))
        last[name] = text
for life, requests in record.requests.items():
    for address, run in itertools.groupby(
        (each for each in requests if each.outcome == "ok" and each.address != "-"),
        lambda each: each.address,
    ):
        run = list(run)
        lines += [
            (run[0].end, f"{life} answers at {address}", False),
            (run[-1].end, f"{life} last answers at {address}", False),
        ]
for host in HOSTS:
    for stamp, text in re.findall(
        r"time=(\S+) level=\w+ (.*)", (folder / f"{host}.log").read_text(errors="replace")
    ):
        lines.append((log_time(stamp) - plan["clock_offset"], text, False))
for moment, text, always in sorted(lines):
    if start <= moment - zero <= end and (always or pattern.search(text)):
        print(f"{moment - zero:7.2f} {text[:330]}")
