"""Values are repeated a part at a time."""

import numpy as np
import pytest

from carousel.core.plan.repeats import PART_VALUES, repeated


@pytest.mark.parametrize("count", [0, PART_VALUES, 2 * PART_VALUES + 1])
def test_the_parts_make_the_whole(count):
    values, counts = np.arange(count, dtype=np.int32), np.arange(count) % 4
    np.testing.assert_array_equal(repeated(values, counts), values.repeat(counts), strict=True)
