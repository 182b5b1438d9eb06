"""The check with many staged files: enough for listings in pages, and for work in portions."""

import shutil

import pytest

from carousel.core.portions import Portions
from checker import hoard
from checker.record import Recorder, read


@pytest.mark.skipif(not shutil.which("etcd"), reason="three coordinators need etcd")
def test_a_real_record_passes_and_doctored_ones_fail(tmp_path, monkeypatch):
    # The promised times need CPU to spare, which a machine that runs other tests may not have.
    monkeypatch.setattr(hoard, "RESUME_S", 15)
    monkeypatch.setattr(hoard, "START_S", 30)
    hoard.run(Recorder(tmp_path / "record", "hoard"), tmp_path, Portions().files + 1_000)
    rows = read(tmp_path / "record")
    assert list(hoard.broken(rows)) == []
    for row in rows:
        others = [other for other in rows if other is not row]
        assert any(hoard.broken(others))
        assert any(hoard.broken([*others, row | {"right": False}]))
        for fact, more in (("seconds", 1_000), ("leaders", 1), ("on_disk", -1)):
            assert any(hoard.broken([*others, row | {fact: row[fact] + more}]))
