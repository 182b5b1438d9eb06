"""Patterns mean the same to both engines that match them."""

import fnmatch
import random
import re

import polars as pl
import pytest

from carousel.protocol import patterns


def test_both_engines_agree_with_the_standard_library():
    draw = random.Random(1)
    names = ["".join(draw.choices("ab-]![^/é &~\\", k=draw.randint(0, 4))) for _ in range(300)]
    for _ in range(1_500):
        pattern = "".join(draw.choices("ab-[[]]!^*?/é &~\\", k=draw.randint(1, 6)))
        found = [patterns.matches(name, pattern) for name in names]
        assert pl.Series(names).str.contains(patterns.regex(pattern)).to_list() == found, pattern
        assert [fnmatch.fnmatchcase(name, pattern) for name in names] == found, pattern


def test_many_stars_do_not_backtrack():
    assert not patterns.matches("a" * 4_000, "*a" * 100 + "b")


@pytest.mark.parametrize(
    ("pattern", "cure"),
    [("[^_]*", "write [!_]"), ("[[:digit:]]*", "[0-9]"), ("[9-0]", "lower end"), ("**/a", "`**`")],
)
def test_what_a_shell_reads_in_another_way_is_refused(pattern, cure):
    assert cure in patterns.fault(pattern)


@pytest.mark.parametrize("pattern", ["[!_]*", "[[]^x]", "[a^]", "[+-]", "a[", "*.root"])
def test_other_sets_are_allowed(pattern):
    assert patterns.fault(pattern) is None


@pytest.mark.parametrize(
    ("stored", "name", "other"),
    [("run [v 2]/*", "run [v 2]/a", "run v/a"), ("[^x]", "[^x]", "x"), ("[[0-4]]", "[3]", "3]")],
)
def test_a_stored_pattern_of_the_inventory_keeps_its_meaning(stored, name, other):
    converted = patterns.with_plain_sets(stored)
    assert patterns.matches(name, converted) and not patterns.matches(other, converted)
    assert not patterns.fault(converted) and re.compile(patterns.regex(converted))


def test_each_pattern_is_struck_off_by_its_first_match():
    unmatched = patterns.Unmatched(["data*", "*a", "mc", "cm*", "[m]c"])
    assert unmatched.strike_off(["data", "[m]c"]) == ["data*", "*a"]
    assert unmatched.strike_off(["data", "mc", "mc"]) == ["mc", "[m]c"]
    assert list(unmatched.patterns) == ["cm*"]
