"""What an agent's --http address and `caravan web` serve."""

import contextlib
import http.client

from .daemon import PATIENCE_S


def fetch(address, path, method="GET", **headers):
    """The status and the text of the reply, or (None, "") if nobody listens."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=PATIENCE_S)) as connection:
        try:
            connection.request(method, path, headers=headers)
        except ConnectionRefusedError:
            return None, ""
        reply = connection.getresponse()
        return reply.status, reply.read().decode()


def metrics(address):
    """Each sample by its name and labels, less the prefix: 'vms{state="running"}'."""
    status, text = fetch(address, "/metrics")
    assert status == 200, text
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return {name.removeprefix("caravan_"): float(value) for name, value in samples}
