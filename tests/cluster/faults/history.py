"""What one guest's clients sent and got back, and the promises that such a record must keep."""

import collections
import dataclasses
import itertools
import math

REST_S = 0.1  # A guest that comes home from a loan stays for at least so long.


@dataclasses.dataclass
class Operation:
    """A request that was executed, or may have been. No two writes have the same value."""

    page: int
    writes: bool
    value: str
    sent: float
    answered: float = math.inf  # Never, if the connection broke.
    address: str = ""


def assert_linearizable(history):
    """Each page must behave as one register, on which every request takes effect at one instant.

    That rules out a lost write, a stale read, a torn page and another guest's bytes.
    """
    for page in {operation.page for operation in history}:
        _check_register([operation for operation in history if operation.page == page])


# Unique values make this a matter of sorting (Gibbons and Korach, "Testing shared memories", 1997).
# A value was in the page by the first answer that involves it, and still there at the last request
# that does. If those are in that order, it *spans* the time between, and no other value can have
# been there. If not, it needs only an instant between them.
def _check_register(operations):
    writes = {each.value: each for each in operations if each.writes}
    involving = collections.defaultdict(list)
    for each in operations:
        write = writes.get(each.value)
        assert write and write.sent <= each.answered, f"{each} read what nobody had written"
        involving[each.value].append(each)

    zones = [
        (min(each.answered for each in group), max(each.sent for each in group), value)
        for value, group in involving.items()
    ]
    spans = sorted(zone for zone in zones if zone[0] < zone[1])
    for first_answer, last_request, value in zones:
        for start, end, other in itertools.takewhile(lambda span: span[0] < last_request, spans):
            assert other == value or end <= first_answer, (
                f"the page held {other} from {start:.4f} to {end:.4f}, which leaves no time for "
                f"{value}: {involving[other]} against {involving[value]}"
            )


def assert_one_place_at_a_time(history, further_loans=0):
    """Two processes of a guest must never take turns.

    A, B and A again is a loan that was called back. To go on to B takes a further loan, and a rest.
    """
    answered = sorted(_answered(history), key=lambda each: each.answered)
    for addresses in itertools.permutations({each.address for each in answered}, 2):
        turns = []
        for each in answered:
            after_last = not turns or each.sent > turns[-1].answered
            if each.address == addresses[len(turns) % 2] and after_last:
                turns.append(each)
        assert len(turns) < 4 + 2 * further_loans, f"two processes took turns to answer: {turns}"
        for first, fourth in zip(turns, turns[3:]):
            rested = fourth.answered - first.sent >= REST_S
            assert rested, f"two processes took turns to answer, from {first} to {fourth}"


def silences(history, start, end):
    """From when to when, between `start` and `end`, no client got an answer."""
    answers = sorted(each.answered for each in history if start < each.answered < end)
    return itertools.pairwise([start, *answers, end])


def longest_silence(history, start, end):
    return max(later - earlier for earlier, later in silences(history, start, end))


def _answered(history):
    return (each for each in history if each.answered != math.inf)
