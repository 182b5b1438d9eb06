"""Files on both sides of the size at which a storage node changes its ways."""

import random

import pytest

from carousel.common.streams import CHUNK_BYTES

SMALL = random.Random(1).randbytes(1_000)
LARGE = random.Random(2).randbytes(2 * CHUNK_BYTES + 17)
both_sizes = pytest.mark.parametrize("data", [SMALL, LARGE], ids=["small", "large"])
