"""A live cluster with a finished campaign to fetch."""

import pytest

from tests.support import live_destinations
from tests.support.live_destinations import RAW

carousel = live_destinations.carousel


@pytest.fixture(scope="module")
def made(carousel) -> str:
    command = ["sh", "-c", 'echo "$0" > "$1/out"', "{task}", "{output}"]
    carousel("submit", carousel.campaign("made", command, RAW), "--wait")
    return "made"
