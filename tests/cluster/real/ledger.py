"""A client that has a Debian guest write and flush blocks of its disk, and knows what they hold."""

import hashlib
import itertools
import random
import shlex
import subprocess
import threading
import time

from harness.daemon import wait_until
from harness.memory import MIB, PAGE

# The end of the image's boot partition is unused.
_START, _BLOCKS = 28 * MIB, 4 * MIB // PAGE
_SERVER = f"""
import hashlib, mmap, os, sys
disk = os.open("/dev/vda", os.O_RDWR | os.O_DIRECT | os.O_DSYNC)
memory = memoryview(mmap.mmap(-1, {_BLOCKS * PAGE}))
for line in sys.stdin:
    first, count, *word = line.split()
    blocks, offset = memory[: int(count) * {PAGE}], {_START} + int(first) * {PAGE}
    if word:
        blocks[:] = bytes.fromhex(word[0]) * (len(blocks) // 8)
    (os.pwritev if word else os.preadv)(disk, [blocks], offset)
    print(hashlib.md5(blocks).hexdigest(), flush=True)
"""


class Ledger(threading.Thread):
    """It keeps one connection for the length of a `with` block, and reads old blocks back."""

    def __init__(self, vm):
        super().__init__(daemon=True)
        self.writes = []  # The acknowledged ones, as (sent, answered) on time.monotonic().
        self.failure = None
        self._vm = vm
        self._dice = random.Random(1)
        self._acknowledged = bytearray(_BLOCKS * PAGE)
        self._sent = bytearray(_BLOCKS * PAGE)
        self._stopping = threading.Event()

    def __enter__(self):
        command = self._vm.ssh(f"exec python3 -ISc {shlex.quote(_SERVER)}")
        pipe = subprocess.PIPE
        self._ssh = subprocess.Popen(command, stdin=pipe, stdout=pipe, bufsize=0)
        self.start()
        self.wait_for_answers()
        return self

    def __exit__(self, failure, *_):
        try:
            if failure is None and not self._stopping.is_set():
                self.wait_for_answers()
                self._stopping.set()
                self.join()
                assert self.failure is None
                self._check(0, _BLOCKS)
        finally:
            self.hang_up()

    def hang_up(self):
        self._stopping.set()
        self._ssh.kill()
        self.join()
        self._ssh.__exit__(None, None, None)

    def run(self):
        try:
            self._write(0, _BLOCKS, 0)
            for number in itertools.count(1):
                if self._stopping.wait(0.01):
                    return
                self._write(*self._some_blocks(), number % 5 and number)  # Zeros are special.
                self._check(*self._some_blocks())
        except (AssertionError, OSError) as failure:
            self.failure = failure

    def wait_for_answers(self, count=1):
        """To writes that are sent after this call."""
        wanted = len(self.writes) + count + 1
        wait_until(lambda: self.failure or len(self.writes) >= wanted, "the guest to write")
        if self.failure:
            raise self.failure

    def assert_kept_in(self, folder):
        """For a VM that has lost power, and has been started again."""
        with open(folder / "overlay", "rb") as overlay:
            overlay.seek(_START)
            found = overlay.read(_BLOCKS * PAGE)
            overlay.seek((folder / "base").stat().st_size + _START // PAGE // 8)
            assert overlay.read(_BLOCKS // 8) == b"\xff" * (_BLOCKS // 8)
        for block in (slice(at, at + PAGE) for at in range(0, len(found), PAGE)):
            assert found[block] in (self._acknowledged[block], self._sent[block]), block

    def _some_blocks(self):
        count = self._dice.randint(1, 16)
        return self._dice.randrange(_BLOCKS - count), count

    def _ask(self, *words):
        self._ssh.stdin.write(" ".join(map(str, words)).encode() + b"\n")
        return self._ssh.stdout.readline().decode().strip()

    def _write(self, first, count, number):
        word, blocks = number.to_bytes(8, "little"), slice(first * PAGE, (first + count) * PAGE)
        self._sent[blocks] = written = word * (count * PAGE // 8)
        sent = time.monotonic()
        assert self._ask(first, count, word.hex()) == hashlib.md5(written).hexdigest()
        self._acknowledged[blocks] = written
        self.writes.append((sent, time.monotonic()))

    def _check(self, first, count):
        expected = self._acknowledged[first * PAGE : (first + count) * PAGE]
        assert self._ask(first, count) == hashlib.md5(expected).hexdigest()
