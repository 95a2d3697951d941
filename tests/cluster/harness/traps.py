"""Stops other processes in the instant in which an agent reaches a fault point."""

import ctypes
import fcntl
import os
import signal

_IN_DELETE_SELF = 0x400
_libc = ctypes.CDLL(None, use_errno=True)


def stop_on_removal(file, pid):
    """The kernel itself sends the signal, for as long as the returned descriptor is open."""
    watch = _checked(_libc.inotify_init1(os.O_CLOEXEC))
    _checked(_libc.inotify_add_watch(watch, bytes(file), _IN_DELETE_SELF))
    fcntl.fcntl(watch, fcntl.F_SETOWN, pid)
    fcntl.fcntl(watch, fcntl.F_SETSIG, signal.SIGSTOP)
    fcntl.fcntl(watch, fcntl.F_SETFL, os.O_ASYNC)
    return watch


def _checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
