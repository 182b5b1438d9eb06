"""Sorting files into lots by parts and runs gives what sorting them one by one would."""

import numpy as np
import pytest

from carousel.core.plan import lots
from carousel.core.plan.demand import Demand


@pytest.mark.parametrize("run", [1, 7, 300])
@pytest.mark.parametrize("claiming", [0, 0.6, 1])
def test_files_of_one_kind_on_one_cartridge_are_one_lot(monkeypatch, run, claiming):
    monkeypatch.setattr(lots, "PART_FILES", 450)
    monkeypatch.setattr(lots, "LONG_RUN", 20)
    rng, count = np.random.default_rng(run), 2_100

    def runs(most):
        return rng.integers(0, most, count // run).repeat(run)

    cartridge, size = runs(9).astype(np.int32), rng.integers(0, 1_000, count) // 10 * 10
    claimed, traits = runs(100) < 100 * claiming, [runs(3).astype(np.uint8) for _ in range(2)]
    on_disk = np.flatnonzero(size >= 980).astype(np.int32)[::-1]
    demand = Demand([], size, cartridge, size, (1,), on_disk=on_disk)
    found = lots.sort_into_lots(demand, claimed, traits)
    files = sorted(np.flatnonzero(claimed), key=lambda file: cartridge[file])
    assert found.files.tolist() == files
    assert np.diff(found.first_file).tolist() == [
        sum(cartridge[files] == n) for n in range(demand.cartridges)
    ]
    keys = [(cartridge[file], traits[0][file], traits[1][file]) for file in range(count)]
    in_order = sorted({keys[file] for file in files})
    assert found.lot.tolist() == [
        in_order.index(k) if claimed[f] else -1 for f, k in enumerate(keys)
    ]
    for lot, key in enumerate(in_order):
        assert (found.lot_cartridge[lot], *keys[found.example[found.lot_kind[lot]]][1:]) == key
        assert found.lot_bytes[lot] == np.maximum(size[found.lot == lot], 1).sum()
    assert found.largest_claimed_bytes == size.max(initial=0, where=claimed)
    assert found.largest_bytes == size.max(initial=0, where=claimed & (size < 980))
