"""Guests' memory and its sharing, as `vm dump` and `vm pagemap` show them."""

import array
import dataclasses
import hashlib

PAGE = 4096
MIB = 1 << 20
CLIENT_PAGES = 16


def page_map(cluster, name):
    return array.array("Q", cluster.cli.run("vm", "pagemap", name).stdout)


def frames_of(cluster, names):
    """The distinct frames that VMs on one host map, but for the zero frame."""
    return set().union(*cluster.each(lambda name: page_map(cluster, name), names).values()) - {0}


def structure(cluster, names):
    """Which pages of these VMs share a frame, in a form that does not depend on frames' numbers.

    Each frame is renamed in order of first appearance. Client pages are left out.
    """
    maps = cluster.each(lambda name: page_map(cluster, name), sorted(names))
    labels = {}
    return {
        name: [labels.setdefault(frame, len(labels)) for frame in frames[CLIENT_PAGES:]]
        for name, frames in maps.items()
    }


@dataclasses.dataclass(repr=False)
class Snapshot:
    contents: dict
    structure: dict

    def assert_equals(self, other):
        assert self.contents == other.contents
        unlike = [name for name, pages in self.structure.items() if pages != other.structure[name]]
        assert not unlike, "these guests share their pages differently"


def snapshot(cluster, names):
    """The bytes and the sharing of VMs on one host that are paused or idle, less client pages."""

    def digest(name):
        memory = cluster.cli.run("vm", "dump", name).stdout
        assert len(memory) > CLIENT_PAGES * PAGE
        return hashlib.sha1(memory[CLIENT_PAGES * PAGE :]).hexdigest()

    return Snapshot(cluster.each(digest, names), structure(cluster, names))
