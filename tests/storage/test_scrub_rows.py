"""A count of the rows is exact, whatever is added and removed while it goes on."""

import contextlib
import hashlib
from random import Random

from carousel.storage.output_index import MAX_ATTEMPT, Layout, Output, OutputIndex


def test_changes_on_both_sides_of_the_count_raise_no_doubt(tmp_path):
    draw = Random(1)
    with contextlib.closing(OutputIndex(Layout(tmp_path))) as index:
        index.recover()
        for after, through in [(-1, 30), (30, 60), (60, MAX_ATTEMPT)] * 5:
            assert not index.count_rows(after, through)
            data = [(number, bytes(number)) for number in draw.sample(range(90), 20)]
            index.add_small([Output(n, 0, n, n, hashlib.sha256(it).digest(), it) for n, it in data])
            index.remove(draw.sample(range(90), 20))
