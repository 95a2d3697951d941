"""For tests that stand between a caller and a member."""

import contextlib
import socket


def relay(origin, target, sizes=None):
    """Passes on all that one socket gives, and adds the size of each piece to `sizes`."""
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := origin.recv(1 << 16):
            if sizes is not None:
                sizes.append(len(data))
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_WR)
