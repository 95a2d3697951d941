"""How a test marks a defect of journal/open.md: it fails, and only at the check that shows it."""

import pytest


class Defect(AssertionError):
    """Any other failure is a failure."""


def known_defect(reason, condition=True):
    return pytest.mark.xfail(condition, strict=True, raises=Defect, reason=reason)


def promise(kept, otherwise):
    if not kept:
        raise Defect(otherwise)


def field(number, content):
    """A short field of a protobuf message."""
    return bytes([number << 3 | 2, len(content)]) + content
