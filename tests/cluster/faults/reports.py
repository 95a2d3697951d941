"""What the command line tells an operator, and P9: that it is true.

The truth is how things stand once every fault is over, as `vm list` gives it. The caller has made
sure of that listing, by reading each VM's memory at an address of the host that it names.
"""

import dataclasses
import threading

from harness import ABORTED, DONE, FAILED, REFUSED, UNSETTLED

EXIT_CODES = {"committed": DONE, "refused": REFUSED, "aborted": ABORTED}
FINAL = tuple(EXIT_CODES)
_GLANCE_S = 0.25


@dataclasses.dataclass(frozen=True)
class Listing:
    """One answer of `vm list`, which was true at some time between these two."""

    asked: float
    answered: float
    vms: dict  # By name.


@dataclasses.dataclass(frozen=True)
class Limbo:
    """From a VM's failure on the destination until the source has taken it back.

    Its fellows go back with it, and their copies there are in quarantine meanwhile.
    """

    name: str
    host: str
    since: float
    until: float
    notes: tuple = ("does not have it", "quarantined")

    def explains(self, vm, listing):
        return (
            (vm["name"], vm["host"]) == (self.name, self.host)
            and any(note in vm["note"] for note in self.notes)
            and self.since < listing.answered
            and listing.asked < self.until
        )


class Operator:
    """Keeps listing the VMs and one migration, and remembers every answer."""

    def __init__(self, ask, *looks):
        self.statuses = []
        self._begun = threading.Event()
        self._stopping = threading.Event()
        self._failures = []
        self._threads = [
            threading.Thread(target=self._repeat, args=(action,), daemon=True)
            for action in (*looks, lambda: self.statuses.append(ask()))
        ]

    def get_ready(self):
        """A thread is slow to start among so many clients, so no agent is held for that."""
        for thread in self._threads:
            thread.start()

    def begin(self):
        self._begun.set()

    def stop(self):
        self._stopping.set()
        self._begun.set()

    def finish(self):
        self.stop()
        for thread in self._threads:
            if thread.is_alive():
                thread.join()
        assert not self._failures

    def _repeat(self, action):
        self._begun.wait()
        try:
            while not self._stopping.wait(_GLANCE_S):
                action()
        except Exception as failure:  # Such as a command that crashed.
            self._failures.append(failure)


def assert_status_true(status, vms):
    """It names no VM that did not move, and once it says that it is over, every one that did."""
    group = [name for name in status["vms"] if name in vms]  # The others have been deleted.
    moved = {name for name in group if vms[name]["host"] == status["destination"]}
    named = set(status["committed_vms"]).intersection(group)
    assert named <= moved, f"P9: only {sorted(moved)} moved: {status}"
    if status["state"] in FINAL:
        # A VM whose commit won stays the destination's if it is lost before it is confirmed.
        arrived = {name for name in moved if vms[name]["state"] != "lost"}
        assert arrived <= named, f"P9: {sorted(arrived)} moved: {status}"
        assert {vms[name]["host"] for name in set(group) - moved} <= {status["source"]}
        whole = status["committed_vms"] == status["vms"]
        assert whole == (status["state"] == "committed"), f"P9: {status}"
    if status["state"] == "refused":
        assert not moved, f"P9: {sorted(moved)} moved: {status}"


def assert_one_ending(reports):
    """All that say that one migration is over agree on how, even if its VMs were lost later."""
    finals = [each for each in reports if each.get("state") in FINAL]
    endings = {(each["state"], *sorted(each["committed_vms"])) for each in finals}
    assert len(endings) <= 1, f"P9: it has ended in several ways: {endings}"


def assert_exit_true(code, report, source, group, vms, source_muted=False):
    """Of a command that was to move `group` from `source`, and followed it to the end."""
    if "state" in report:
        due = EXIT_CODES.get(report["state"], UNSETTLED)
        doubts = report["quarantined_vms"] + report["resolved_vms"] + report["missing_vms"]
        due = FAILED if due == DONE and doubts else due
        # Only the source's own agent can call it empty.
        if source_muted and due == DONE and report.get("source_empty") is False:
            due = UNSETTLED if code == UNSETTLED else DONE
        assert code == due, f"P9: exit {code}: {report}"
        assert sorted(report["vms"]) == sorted(group)
        assert_status_true(report, vms)
    elif code != UNSETTLED:
        assert code == FAILED, f"P9: exit {code}: {report}"
        moved = [name for name in group if name in vms and vms[name]["host"] != source]
        assert not moved, f"P9: an error changes nothing, yet {moved} moved: {report}"


def assert_unknowns_explained(listing, troubled, limbos):
    """A VM is `unknown` only on one of the hosts that a fault has troubled, or while in limbo."""
    for vm in listing.vms.values():
        if vm["state"] == "unknown" and vm["host"] not in troubled:
            assert any(each.explains(vm, listing) for each in limbos), f"P9: it answers: {vm}"


def assert_listing_true(listing, vms, witnesses):
    """A VM that was called `lost` at that time is gone: it does not come back, or answer again."""
    for name, vm in listing.vms.items():
        if vm["state"] == "lost" and name in vms:
            assert vms[name]["state"] == "lost", f"P9: {vm} has come back as {vms[name]}"
            answered = witnesses.served_since(listing.answered, [name])
            assert not answered, f"P9: {vm} has answered since"
