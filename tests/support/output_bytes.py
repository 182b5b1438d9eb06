"""A small and a large output for a storage node."""

import random

from carousel.common.streams import CHUNK_BYTES
from carousel.protocol.storage import OutputKey

SMALL = random.Random(1).randbytes(1_000)
LARGE = random.Random(2).randbytes(CHUNK_BYTES + 17)
KEY = OutputKey(0, 5, 7)
