"""What the cluster tests are written with. It knows only the outside interface."""

# flake8: noqa (the imports are this package's exports)

from .addresses import free_address, listening_addresses
from .cli import ABORTED, BAD_INPUT, BIN, DONE, FAILED, PATH, REFUSED, ROOT, UNSETTLED, Cli
from .clients import GuestClient, Writers
from .cluster import Cluster, Host
from .daemon import Daemon, assert_sound, output_of, wait_until
from .fleet import Fleet
from .http import fetch, metrics
from .members import Etcd, Member, Members
from .memory import CLIENT_PAGES, MIB, PAGE, Snapshot, frames_of, page_map, snapshot, structure
from .scenarios import SCENARIOS, SPLITTER, apply_herd, write_scenario
from .twins import Twins, family

# Every test that takes the `mode` fixture runs with each of these.
MODES = {
    "precopy": ("--mode", "precopy"),
    "postcopy": ("--mode", "postcopy"),
    "relay": ("--mode", "relay"),
    "auto": ("--mode", "auto"),
}
