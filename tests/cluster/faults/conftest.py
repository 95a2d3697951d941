import contextlib
import itertools

import pytest

pytest.register_assert_rewrite("faults.drain", "faults.reports", "faults.trial")

from .network import why_unavailable  # noqa: E402
from .rig import Rig  # noqa: E402


class Rigs(contextlib.ExitStack):
    """Keeps one rig from test to test, so that its hosts grow old. A failure ends it."""

    def __init__(self, directory):
        super().__init__()
        self._directories = (directory / str(number) for number in itertools.count())
        self._rig = None

    @contextlib.contextmanager
    def borrow(self):
        rig = self._rig or self.enter_context(Rig.running(next(self._directories)))
        self._rig, rig.spotless = None, False
        with rig.network.hub.entered():
            yield rig
            if rig.spotless:
                self._rig = rig
            else:
                self.close()


@pytest.fixture(scope="module")
def rigs(tmp_path_factory):
    if reason := why_unavailable():
        pytest.skip(reason)
    with Rigs(tmp_path_factory.mktemp("rigs")) as rigs:
        yield rigs


@pytest.fixture
def rig(rigs):
    with rigs.borrow() as rig:
        yield rig
