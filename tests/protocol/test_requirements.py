"""Rules on a task's counters."""

import pytest

from carousel.errors import BadInput
from carousel.protocol import requirements
from carousel.protocol.counters import encode

COUNTERS = encode({"a": 10, "b": "0.1", "c": "0.3", "a-b": 2**63 + 1, "tiny": "1e-30"}.items())


@pytest.mark.parametrize(
    ("rule", "holds"),
    [
        ("a==10", True),
        ("a != 10", False),
        ("b + b + b == c", True),
        ("a - 2 * b * 5 - 1 == 8", True),
        ("a + tiny > a", True),
        (f"a-b == {2**63}", False),
        ("-1 < b <= 0.1", True),
        ("0 < b < 0.1", False),
        ("a >= 1e1", True),
    ],
)
def test_arithmetic_is_exact(rule, holds):
    assert (requirements.first_broken(["a > 0", rule], COUNTERS) is None) == holds


def test_the_cause_names_the_rule_and_the_details_have_the_numbers():
    broken = requirements.first_broken(["b == c"], COUNTERS)
    assert broken == ("require: b == c", "`b == c` is false, with b = 0.1, c = 0.3")


@pytest.mark.parametrize("counters", [COUNTERS, ""])
def test_a_counter_that_is_missing_is_not_zero(counters):
    assert "no counter named lost" in requirements.first_broken(["lost == 0"], counters)[1]


@pytest.mark.parametrize(
    "rule",
    ["", "a", "1 == 1", "a = b", "a === b", "a ==", "a / b > 1", "a ** 2 > 1", "(a) > 0",
     "a > 0 and b > 0", "a > 1e9999", "__import__('os').getpid() > 0"],
)  # fmt: skip
def test_anything_else_is_refused(rule):
    with pytest.raises(BadInput, match="require: "):
        requirements.parse(rule)
