"""An etcd that becomes full at a chosen moment, and in which its member can find no room."""

from .daemon import PATIENCE_S, wait_until
from .intruder import etcdctl
from .members import Etcd


def small_etcd(cluster):
    """It suits Cluster's `make_etcd`."""
    return Etcd(cluster.directory / "etcd", flags=["--quota=20000000"])


def nearly_fill(cluster):
    """The member clears etcd's alarm if it can get below nine tenths of the quota.

    Each value fills two pages. A write or a compaction copies the values beside those that it
    changes, and copies of large ones would take the last tenth too soon.
    """
    for batch in range(18):
        puts = "".join(f"put ballast-{batch}-{number} {'x' * 8100}\n" for number in range(125))
        words = ("txn", f"--command-timeout={PATIENCE_S}s")
        done = etcdctl(cluster, "operator", *words, input=f"\n{puts}\n\n".encode())
        assert done.returncode == 0, done.stderr


def fill(cluster):
    """After `nearly_fill`."""
    large = b"x" * 1_400_000
    wait_until(
        lambda: b"space exceeded" in etcdctl(cluster, "operator", "put", "pad", input=large).stderr,
        "etcd to be full",
    )
