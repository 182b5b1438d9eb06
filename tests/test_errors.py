"""Errors that cross the network."""

import carousel.storage.destinations  # noqa: F401  (it has an error of its own)
from carousel.errors import CarouselError, from_code


def test_each_error_is_rebuilt_as_its_own_kind():
    for kind in (CarouselError, *CarouselError.__subclasses__()):
        if kind.__module__.startswith("carousel."):
            assert type(from_code(kind.code, "why")) is kind
