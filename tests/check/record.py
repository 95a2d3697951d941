"""A trial's record: how it is written, and how the judge reads it.

`record.jsonl` has one event a line, with its `event` and its time `t` on the monotonic clock.
`requests.log` has the clients' side, as clients.py describes.
"""

import collections
import datetime
import json
import os
from time import monotonic as now

HOSTS = ("a", "b", "c")
MEMBERS = ("e1", "e2", "e3")
IP = {node: f"10.77.0.{number}" for number, node in enumerate(("operator", *HOSTS, *MEMBERS), 1)}
GUESTS_NETWORK = "10.78"  # Real guests have addresses of their own.
FINAL = ("committed", "aborted", "refused")
NODE_AT = {address: node for node, address in IP.items()}

Request = collections.namedtuple(
    "Request", "vm client verb page value start end outcome address target"
)


def host_at(address):
    return NODE_AT.get(address.partition(":")[0])


def log_time(stamp):
    return datetime.datetime.fromisoformat(stamp).timestamp()


class Recorder:
    def __init__(self, folder):
        self.file = os.open(folder / "record.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def note(self, event, **facts):
        facts = {"event": event, "t": now()} | facts
        os.write(self.file, (json.dumps(facts) + "\n").encode())
        return facts


class Record:
    def __init__(self, events, requests, lateness):
        self.events = collections.defaultdict(list)
        for event in sorted(events, key=lambda event: event["t"]):
            self.events[event["event"]].append(event)
        self.requests = collections.defaultdict(list)  # For each VM, in the order of their ends.
        for request in requests:
            self.requests[request.vm].append(request)
        self.lateness = (
            lateness  # (start, end) of each time that the machine kept the clients waiting.
        )

    @classmethod
    def load(cls, folder):
        events = [json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()]
        requests, lateness, log = [], [], folder / "requests.log"
        for words in map(str.split, log.read_text().splitlines() if log.exists() else []):
            if words[0] == "late" and len(words) == 3:
                lateness.append((float(words[1]), float(words[2])))
            elif len(words) == len(Request._fields):
                requests.append(
                    Request(
                        *words[:3], int(words[3]), words[4], *map(float, words[5:7]), *words[7:]
                    )
                )
        return cls(events, requests, lateness)

    def between(self, event, start, end):
        return [each for each in self.events[event] if start <= each["t"] < end]
