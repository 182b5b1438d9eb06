"""The mark of a known issue, and the check that its scene was set up."""

import pytest


def known(reason: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def need(condition) -> None:
    """A scene that cannot be set up fails the test for real."""
    if not condition:
        pytest.fail("the scene is not as planned")
