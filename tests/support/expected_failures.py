"""The mark of a known issue, and the check that its scene was set up."""

import os

import pytest

STEERING = os.environ.get("CAROUSEL_STEERING") != "0"
CURED = pytest.mark.xfail(
    not STEERING, strict=True, raises=AssertionError, reason="a known issue of the old scheduler"
)


def known(reason: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def need(condition) -> None:
    """A scene that cannot be set up fails the test for real."""
    if not condition:
        pytest.fail("the scene is not as planned")
