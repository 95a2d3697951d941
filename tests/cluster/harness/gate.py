"""A way to etcd on which a test can hold requests up."""

import contextlib
import re
import socket
import threading

from .daemon import wait_until


class Gate:
    """Passes everything on until a request matches `close_at`'s pattern, and then holds all."""

    def __init__(self, cluster):
        host, port = cluster.etcd.url.removeprefix("http://").split(":")
        self._etcd = (host, int(port))
        self._pattern = None
        self._holds_replies = False
        self._open = threading.Event()
        self._open.set()
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._serve, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.open()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def close_at(self, pattern):
        self._holds_replies = False
        self._pattern = re.compile(pattern)

    def close_after(self, pattern):
        """The request that matches still reaches etcd, but its reply is held."""
        self._holds_replies = True
        self._pattern = re.compile(pattern)

    def wait_until_closed(self):
        wait_until(lambda: not self._open.is_set(), "the request that is to be held up")

    def open(self):
        self._open.set()

    def _serve(self):
        with contextlib.suppress(OSError):
            while True:
                caller, _ = self._listener.accept()
                etcd = socket.create_connection(self._etcd)
                for way in ((caller, etcd, True), (etcd, caller, False)):
                    threading.Thread(target=self._pass, args=way, daemon=True).start()

    def _pass(self, origin, target, gated):
        with contextlib.suppress(OSError), origin:
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for data in iter(lambda: origin.recv(65536), b""):
                pattern = self._pattern
                if gated and pattern and pattern.search(data):
                    self._pattern = None
                    self._open.clear()
                    if self._holds_replies:
                        target.sendall(data)
                        continue
                if gated or self._holds_replies:
                    self._open.wait()
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)
