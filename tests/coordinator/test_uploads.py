"""The leader keeps count of its uploads in memory, and a small submission leaves none."""

import pytest

from carousel.coordinator import uploads
from carousel.errors import BadInput
from carousel.protocol.api import Submission
from tests.support.requests import campaign, small


def answer(kept: uploads.Uploads, size_bytes: int):
    (path := kept.fresh()).write_bytes(bytes(size_bytes))
    kept.settle(path)
    return path


def test_the_oldest_go_when_there_are_too_many_bytes_or_they_have_had_their_hour(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(uploads, "MAX_KEPT_BYTES", 25)
    kept = uploads.Uploads(tmp_path / "uploads")
    with kept.lent(b"in use") as lent:
        paths = [answer(kept, 10) for _ in range(4)]
        assert [path.exists() for path in paths] == [False, True, True, True]
        monkeypatch.setattr(uploads, "KEEP_S", -1)
        kept.fresh()
        assert list((tmp_path / "uploads").iterdir()) == [lent]
    assert not lent.exists()


async def test_a_small_submission_leaves_no_file_on_the_leader(tmp_path):
    async with small(tmp_path) as (rig, client):
        data = rig.site.data("c1")
        before = {path for path in data.rglob("*") if path.is_file()}
        spec, table = campaign(tmp_path, "new", 7)
        await client.submit((spec, table))
        assert {path for path in data.rglob("*") if path.is_file()} == before
        with pytest.raises(BadInput, match="either"):
            await client.submit_upload(Submission(spec=spec, upload="a" * 32, table=b"PAR1"))
        with pytest.raises(BadInput, match="not a Parquet file"):
            await client.submit_upload(Submission(spec=spec, table=b"PAR1"))
