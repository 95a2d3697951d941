"""The checkers must reject what is wrong, or the fault tests prove nothing."""

import math
import random

import pytest

from .history import Operation, assert_linearizable, assert_one_place_at_a_time, longest_silence
from .reports import Limbo, Listing, assert_unknowns_explained


def write(value, sent, answered=math.inf, page=0):
    return Operation(page, True, value, sent, answered)


def read(value, sent, answered, page=0):
    return Operation(page, False, value, sent, answered)


GOOD = {
    "in order": [write("x", 0, 1), read("x", 2, 3), write("y", 4, 5), read("y", 6, 7)],
    "old, then new, during a write": [
        *(write("x", 0, 1), write("y", 2, 9)),
        *(read("x", 3, 4), read("y", 5, 6)),
    ],
    "a broken write had no effect": [write("x", 0, 1), write("y", 2), read("x", 3, 4)],
    "a broken write came late": [write("x", 0, 1), write("y", 2), read("x", 3, 4), read("y", 5, 6)],
    "pages are apart": [write("x", 0, 1), write("y", 2, 3, page=1), read("x", 4, 5)],
}
BAD = {
    "a lost write": [write("x", 0, 1), write("y", 2, 3), read("x", 4, 5)],
    "a rollback of what was read": [
        *(write("x", 0, 1), write("y", 2)),
        *(read("y", 3, 4), read("x", 5, 6)),
    ],
    "two copies": [
        *(write("x", 0, 3), write("y", 1, 2)),
        *(read("x", 4, 5), read("y", 6, 7)),
    ],
    "another guest's bytes": [write("x", 0, 1), read("foreign", 2, 3)],
    "another page's bytes": [write("x", 0, 1), write("y", 0, 1, page=1), read("y", 2, 3)],
    "a read of the future": [read("x", 0, 1), write("x", 2, 3)],
}


def accepts(history):
    try:
        assert_linearizable(history)
    except AssertionError:
        return False
    return True


@pytest.mark.parametrize("name", GOOD | BAD)
def test_known_histories(name):
    assert accepts((GOOD | BAD)[name]) == (name in GOOD)


def has_legal_order(history, value=None):
    """The definition, by trying every order."""
    return not history or any(
        has_legal_order([each for each in history if each is not first], first.value)
        for first in history
        if first.sent < min(each.answered for each in history)
        if first.writes or first.value == value
    )


def test_the_checker_agrees_with_an_exhaustive_search():
    draw = random.Random(1)

    def interval():
        sent = draw.uniform(0, 10)
        return sent, sent + draw.expovariate(0.3)

    verdicts = []
    for _ in range(5000):
        history = [write(value, *interval()[: draw.choice((1, 2, 2))]) for value in "xyz"]
        history += [read(draw.choice("xyz"), *interval()) for _ in range(4)]
        verdicts.append(has_legal_order(history))
        assert accepts(history) == verdicts[-1], history
    assert 500 < sum(verdicts) < 4500


def answered_by(addresses, every_s=1):
    return [
        Operation(0, False, "", turn * every_s, (turn + 0.5) * every_s, address)
        for turn, address in enumerate(addresses)
    ]


@pytest.mark.parametrize("addresses", ["AAA", "AABB", "ABBA", "ABACC"])
def test_a_guest_may_move_and_be_called_back(addresses):
    assert_one_place_at_a_time(answered_by(addresses))


@pytest.mark.parametrize("addresses", ["ABAB", "AABBAACB"])
def test_a_guest_may_not_answer_in_two_places(addresses):
    with pytest.raises(AssertionError, match="took turns"):
        assert_one_place_at_a_time(answered_by(addresses))


def test_each_further_loan_excuses_one_trip_if_the_guest_has_rested():
    assert_one_place_at_a_time(answered_by("ABABA"), further_loans=1)
    for history in (answered_by("ABABAB"), answered_by("ABAB", every_s=0.02)):
        with pytest.raises(AssertionError, match="took turns"):
            assert_one_place_at_a_time(history, further_loans=1)


def test_silence_counts_from_the_start_and_to_the_end():
    history = [write("x", 0, 3), write("y", 3), write("z", 4, 5)]
    assert longest_silence(history, 0, 6) == 3
    assert longest_silence(history, 2, 6) == 2
    assert longest_silence(history, 2, 9) == 4


def test_a_vm_that_died_on_the_destination_may_be_unknown_only_until_it_is_taken_back():
    def judge(asked, answered, name="victim"):
        vm = {"name": name, "host": "b", "state": "unknown", "note": "its host does not have it"}
        limbo = Limbo("victim", "b", since=10, until=20)
        assert_unknowns_explained(Listing(asked, answered, {name: vm}), set(), [limbo])

    judge(9, 11)
    judge(19, 21)
    for wrong in (8, 9), (21, 22), (14, 15, "another"):
        with pytest.raises(AssertionError):
            judge(*wrong)


def test_its_fellows_may_be_unknown_only_as_copies_in_quarantine():
    def judge(note):
        vm = {"name": "fellow", "host": "b", "state": "unknown", "note": note}
        limbo = Limbo("fellow", "b", since=10, until=20, notes=("quarantined",))
        assert_unknowns_explained(Listing(14, 15, {"fellow": vm}), set(), [limbo])

    judge("quarantined from a migration")
    with pytest.raises(AssertionError):
        judge("its host does not have it")
