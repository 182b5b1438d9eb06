"""A long list is laid out by its kinds of task, and comes out as it would task by task."""

import numpy as np
import pytest

from carousel.core.plan import kinds
from carousel.core.plan.layout import Layout
from carousel.core.plan.proof import prove
from carousel.core.recall.steering.index import make_index
from carousel.core.recall.steering.line import draw
from tests.support.scheduler import FILE_BYTES, inventory
from tests.support.tight_sites import demand

RAW = 2_400  # files, which the shared ones follow
SHAPES = {
    "one shared file": lambda n: [n, RAW],
    "a calibration for each run": lambda n: [n, RAW + n // 130],
    "both, for some": lambda n: [n, RAW, RAW + 1 + n // 130][: 2 + n % 2],
    "pairs from two ends": lambda n: [n // 2, RAW - 1 - n // 2, RAW],
    "calibrations out of step": lambda n: [n, RAW + (n // 200 * 5 + (n % 200 == 7)) % 12],
}


def laid_out(asked, stripes):
    """Cartridges that were written side by side may come in any order among themselves."""
    (want,), size = asked.wants, asked.size
    index = make_index(want.tasks, want.open, size, asked.cartridge.take, size.sum() / 12)
    stops = [
        np.array(its.at(cartridge)).tolist()
        for its in (index.leads, index.minors)
        for cartridge in range(asked.cartridges)
    ]
    order = [cartridge // stripes for cartridge in draw(prove(asked)).rank]
    return stops, index.home.tolist(), index.leading[1].tolist(), order


@pytest.mark.parametrize("shared_bytes", [FILE_BYTES // 20, FILE_BYTES * 20])
@pytest.mark.parametrize("stripes", [1, 3])
@pytest.mark.parametrize("shape", SHAPES)
def test_kinds_give_the_layout_of_the_tasks(monkeypatch, shape, stripes, shared_bytes):
    cartridges = [n // (200 * stripes) * stripes + n % stripes for n in range(RAW)] + [12] * 20
    files = inventory(cartridges, [FILE_BYTES] * RAW + [shared_bytes] * 20)
    asked = demand(files, [list(map(SHAPES[shape], range(RAW)))], [RAW])
    expected, laid, lay = laid_out(asked, stripes), [], Layout.__init__
    monkeypatch.setattr(kinds, "LEAST_TASKS", 0)
    monkeypatch.setattr(kinds, "PART_INPUTS", 700)
    monkeypatch.setattr(Layout, "__init__", lambda *all: laid.append(len(all[1])) or lay(*all))
    assert laid_out(asked, stripes) == expected
    assert len(laid) == 2 and max(laid) < RAW / 16
