"""The trials again, with places left out of the inventory and a tape that orders its own reads."""

from random import Random

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from carousel.config import TapeConfig
from carousel.inputs import comparison
from carousel.inputs.unplaced import Shape
from carousel.protocol.tape import TRANCHE, count_places
from carousel.sim import library
from carousel.tape.drives import Drives
from tests.trials import sites
from tests.trials.changing import ChangingTrial
from tests.trials.production import ProductionTrial
from tests.trials.trial import Trial


class OwnOrder(Drives):
    """Finds each file far from where the inventory has guessed it."""

    def __init__(self, timing, *arguments):
        super().__init__(replace(timing, reorders=True), *arguments)

    def recall(self, now, order, positions):
        places = [Random(read.file).randrange(10 * sites.MEAN_FILE_BYTES) for read in order.reads]
        super().recall(now, order, places)


@pytest.mark.parametrize("kind", [Trial, ProductionTrial, ChangingTrial])
@pytest.mark.parametrize("seed", range(1, 5))
def test_unknown_places_break_no_promise_and_all_finish(monkeypatch, kind, seed):
    def hidden(rng, sizes):
        """Leave each file its place, only its cartridge, or nothing."""
        table = whole(rng, sizes)
        known = pl.lit(np.random.default_rng(seed).integers(0, 1 + seed % 3, len(table)))
        files = pl.DataFrame(table).with_columns(
            pl.when(known > 0).then("cartridge").otherwise(pl.lit(TRANCHE)),
            pl.when(known > 1).then("position"),
            dataset=pl.lit(""),
        )
        shape = Shape({"main": TapeConfig(drives=2 * (1 + seed % 4))})
        return comparison.placed(files.to_arrow(), shape).select(table.column_names)

    whole = sites._inventory
    monkeypatch.setattr(sites, "_inventory", hidden)
    monkeypatch.setattr(library, "Drives", OwnOrder)
    trial = kind(seed, requests=bool(seed % 2))
    assert count_places(set(trial.site.inventory["cartridge"].to_pylist()))[1] > 1
    trial.run()
