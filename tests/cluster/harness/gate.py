"""A way to a member on which a test can hold requests up."""

import asyncio
import contextlib
import re
import ssl
import threading

from .addresses import free_address
from .cli import ROOT
from .daemon import wait_until


def host_call(name, holding=b""):
    """A pattern for a call of proto/calls.proto, by any host, with these bytes in it."""
    proto = (ROOT / "proto/calls.proto").read_text()
    tag = int(re.search(rf" {name} = (\d+);", proto)[1]) << 3 | 2
    encoded = bytes([tag]) if tag < 128 else bytes([tag & 127 | 128, tag >> 7])
    numbers = rb"(?:[\x10\x18][\x80-\xff]*[\x00-\x7f])*"
    sized = b"|".join(rb"\x%02x.{%d}" % (size, size) for size in range(128))
    stamp_and_neighbours = rb"(?:[\x22\x2a](?:%s))*" % sized
    head = rb"(?s)\0\0...\n.[\w.-]+" + numbers + stamp_and_neighbours
    return head + re.escape(encoded) + b".*" + re.escape(holding)


class Gate:
    """Passes everything on until a request matches `close_at`'s pattern, and then holds all.

    To see the requests it shows the members' certificate to the caller, and the caller's to them.
    """

    def __init__(self, cluster):
        self._certs = cluster.certs
        self._member = cluster.etcd.address.split(":")
        self._pattern = None
        self._holds_replies = False
        self._callers = []
        self._open = asyncio.Event()
        self._open.set()
        address = free_address()
        self.url = f"https://{address}"
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        tls = self._tls(ssl.PROTOCOL_TLS_SERVER, "etcd")
        self._server = self._run(asyncio.start_server(self._serve, *address.split(":"), ssl=tls))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.open()
        self._loop.call_soon_threadsafe(self._server.close)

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
        async def act():
            self._open.set()

        self._run(act())

    def hang_up(self):
        """Breaks every connection, so that what is held is lost."""

        async def act():
            for caller in self._callers:
                caller.transport.abort()

        self._run(act())

    def _run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def _tls(self, side, identity):
        context = ssl.SSLContext(side)
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(self._certs / "ca.crt")
        context.load_cert_chain(self._certs / f"{identity}.crt", self._certs / f"{identity}.key")
        context.set_alpn_protocols(["h2"])
        return context

    async def _serve(self, requests, to_caller):
        self._callers.append(to_caller)
        subject = dict(field for (field,) in to_caller.get_extra_info("peercert")["subject"])
        role, name = subject["organizationalUnitName"], subject["commonName"]
        identity = f"host-{name}" if role == "host" else f"{role}-{name}/operator"
        tls = self._tls(ssl.PROTOCOL_TLS_CLIENT, "operator" if name == "operator" else identity)
        with contextlib.suppress(OSError), contextlib.closing(to_caller):
            replies, to_member = await asyncio.open_connection(*self._member, ssl=tls)
            with contextlib.closing(to_member):
                passing = asyncio.create_task(self._pass(requests, to_member, gated=True))
                passing.add_done_callback(lambda _: to_member.close())
                await self._pass(replies, to_caller, gated=False)

    async def _pass(self, origin, target, gated):
        with contextlib.suppress(OSError):
            while data := await origin.read(65536):
                pattern = self._pattern
                if gated and pattern and pattern.search(data):
                    self._pattern = None
                    self._open.clear()
                    if self._holds_replies:
                        target.write(data)
                        continue
                if gated or self._holds_replies:
                    await self._open.wait()
                if not target.is_closing():
                    target.write(data)
