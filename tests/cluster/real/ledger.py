"""A client that has a guest write and flush blocks of its disk, and knows what they hold."""

import hashlib
import itertools
import random
import threading

from harness.daemon import wait_until
from harness.memory import MIB, PAGE

from .disks import BOOT_S

# The end of the image's boot partition is unused.
_FIRST, _BLOCKS = 28 * MIB // PAGE, MIB // PAGE


class Ledger(threading.Thread):
    """It keeps one connection for the length of a `with` block, and reads old blocks back."""

    def __init__(self, vm):
        super().__init__(daemon=True)
        self.vm = vm
        self.writes = 0  # That have been acknowledged.
        self.failure = None
        self._dice = random.Random(1)
        self._acknowledged = bytearray(_BLOCKS * PAGE)
        self._sent = bytearray(_BLOCKS * PAGE)
        self._stopping = threading.Event()

    def __enter__(self):
        self._shell = self.vm.shell()
        self.start()
        self.wait_for_answers()
        return self

    def __exit__(self, failure, *_):
        with self._shell:
            if failure is None and not self._stopping.is_set():
                self.wait_for_answers()
                self._stopping.set()
                self.join()
                assert self.failure is None
                self._check(0, _BLOCKS)
            self.hang_up()

    def hang_up(self):
        self._stopping.set()
        self._shell.hang_up()
        self.join()

    def run(self):
        try:
            self._write(0, _BLOCKS, 1)
            for number in itertools.count(2):
                if self._stopping.wait(0.01):
                    return
                self._write(*self._some_blocks(), number % 5 and number)  # Zeros are special.
                self._check(*self._some_blocks())
        except (AssertionError, OSError) as failure:
            self.failure = failure

    def wait_for_answers(self, count=1):
        """To writes that are sent after this call."""
        wanted = self.writes + count + 1
        wait_until(lambda: self.failure or self.writes >= wanted, "the guest to write", BOOT_S)
        if self.failure:
            raise self.failure

    def assert_kept(self):
        """For a VM that has lost power."""
        image = self.vm.cluster.directory / "ledger.img"
        self.vm.cluster.cli("vm", "export", self.vm.name, image)
        with open(image, "rb") as disk:
            disk.seek(_FIRST * PAGE)
            found = disk.read(_BLOCKS * PAGE)
        image.unlink()
        for block in (slice(at, at + PAGE) for at in range(0, _BLOCKS * PAGE, PAGE)):
            assert found[block] in (self._acknowledged[block], self._sent[block]), block

    def _some_blocks(self):
        count = self._dice.randint(1, 16)
        return self._dice.randrange(_BLOCKS - count), count

    def _write(self, first, count, number):
        word = f"{number:07}\n".encode() if number else bytes(8)
        blocks = slice(first * PAGE, (first + count) * PAGE)
        self._sent[blocks] = word * (count * PAGE // 8)
        source = f"yes {number:07} | dd" if number else "dd if=/dev/zero"
        where = f"of=/dev/vda bs={PAGE} seek={_FIRST + first} count={count}"
        self._shell(f"{source} {where} iflag=fullblock oflag=direct conv=fsync,notrunc status=none")
        self._acknowledged[blocks] = self._sent[blocks]
        self.writes += 1

    def _check(self, first, count):
        expected = self._acknowledged[first * PAGE : (first + count) * PAGE]
        where = f"if=/dev/vda bs={PAGE} skip={_FIRST + first} count={count}"
        found = self._shell(f"dd {where} iflag=direct status=none | md5sum")
        assert found.split()[0] == hashlib.md5(expected).hexdigest()
