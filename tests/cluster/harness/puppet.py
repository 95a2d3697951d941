"""A QEMU that has been taken over, and does what a test says. See tests/puppet."""

import os
import shutil
import socket
import struct
from pathlib import Path

from .cli import BIN
from .daemon import PATIENCE_S
from .memory import PAGE

# The parts of the seal that can be turned off.
FILTER, OWN_USER = "seccomp_load", "setresuid,setresgid"
_QEMU = "qemu-system-x86_64"
_CALL = struct.Struct(f"7q{PAGE}s")
_COPY = -1
_NUMBERS = dict(  # As on x86-64.
    read=0, write=1, open=2, close=3, pread=17, pwrite=18, ioctl=16, mremap=25, madvise=28, dup2=33,
    socket=41, sendmsg=46, socketpair=53, clone=56, fork=57, execve=59, exit=60, kill=62, fcntl=72,
    ptrace=101, prctl=157, remap_file_pages=216, tgkill=234, openat=257, vmsplice=278, prlimit=302,
    process_vm_readv=310, process_vm_writev=311, userfaultfd=323, io_uring_setup=425,
    pidfd_open=434, clone3=435, close_range=436, pidfd_getfd=438,
)  # fmt: skip


class Puppeteer:
    """Every QEMU of an agent that is started with `prefix` becomes a puppet of this."""

    def __init__(self, folder, off=()):
        name = f"puppets-{os.getpid()}-{id(self)}"
        # It has a path, since the hosts have networks of their own.
        self._path = Path("/tmp") / name
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._listener.bind(str(self._path))
        self._listener.listen()
        self._listener.settimeout(PATIENCE_S)
        self._puppets = {}
        wrapper = folder / _QEMU
        wrapper.write_text(
            f"#!/bin/sh\nPUPPET_SOCKET={self._path} PUPPET_OFF={','.join(off)} "
            f'LD_PRELOAD={BIN.parent}/test/puppet.so:$LD_PRELOAD exec {shutil.which(_QEMU)} "$@"\n'
        )
        wrapper.chmod(0o755)
        self.prefix = ("env", f"PATH={folder}:{os.environ['PATH']}")

    def close(self):
        self._path.unlink()
        for end in (self._listener, *self._puppets.values()):
            end.close()

    def take_over(self, pid):
        while pid not in self._puppets:
            strings, _ = self._listener.accept()
            peer = strings.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
            self._puppets[struct.unpack("3i", peer)[0]] = strings
        return Puppet(pid, self._puppets[pid])


class Puppet:
    """Its methods are system calls, and raise OSError as Python's do.

    Bytes among the arguments are passed by address. They lie at `scratch`, in their order.
    """

    def __init__(self, pid, strings):
        self.pid = pid
        self.keeper = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
        self._strings = strings
        strings.settimeout(PATIENCE_S)
        self.scratch = self._answer()

    def __getattr__(self, name):
        return lambda *arguments: self._call(_NUMBERS[name], arguments)

    def peek(self, address, size=PAGE):
        self._call(_COPY, (self.scratch, address, size))
        return self.left_in_scratch[:size]

    def poke(self, address, data):
        self._call(_COPY, (address, data, len(data)))

    def say(self, descriptor, data):
        for at in range(0, len(data), PAGE):
            piece = data[at : at + PAGE]
            assert self.write(descriptor, piece, len(piece)) == len(piece)

    def _call(self, number, arguments):
        scratch, words = b"", []
        for argument in arguments:
            is_bytes = isinstance(argument, bytes)
            words.append(self.scratch + len(scratch) if is_bytes else argument)
            scratch += argument if is_bytes else b""
        self._strings.send(_CALL.pack(number, *words, *[0] * (6 - len(words)), scratch))
        if (result := self._answer()) < 0:
            raise OSError(-result, os.strerror(-result))
        return result

    def _answer(self):
        if not (packet := self._strings.recv(_CALL.size)):
            raise EOFError("QEMU has ended")
        result, *_, self.left_in_scratch = _CALL.unpack(packet)
        return result
