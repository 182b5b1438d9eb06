"""Seeded faults on serpentine tape, where files are read and arrive out of position."""

from functools import partial

import pytest

from tests.trials import sites
from tests.trials.trial import Trial


@pytest.mark.parametrize("seed", range(1, 5))
def test_any_order_of_reading_breaks_no_promise_and_all_finish(monkeypatch, seed):
    keys = {"wraps": 8, "cartridge_bytes": 40 * sites.MEAN_FILE_BYTES, "file_s": 0.1}
    monkeypatch.setattr(sites, "Library", partial(sites.Library, **keys, reorders=seed % 2 == 0))
    Trial(seed).run()
