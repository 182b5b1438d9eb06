"""Tiny files of a mount are read in one trip to a thread, and are guarded like any other."""

import pytest

from carousel.common.streams import TINY_BYTES
from carousel.storage import mounted
from tests.support.sites import make_site


async def read(root, name, own=()):
    async with mounted.reading(str(root), f"{root}/{name}", own) as (size_bytes, pieces):
        return size_bytes, b"".join([piece async for piece in pieces])


@pytest.mark.parametrize("size", [0, 1, TINY_BYTES, TINY_BYTES + 1])
async def test_a_tiny_file_takes_one_trip(tmp_path, monkeypatch, size):
    trips, patiently = [], mounted._patiently
    monkeypatch.setattr(mounted, "_patiently", lambda *a: trips.append(a) or patiently(*a))
    (tmp_path / "a").write_bytes(b"x" * size)
    assert await read(tmp_path, "a") == (size, b"x" * size)
    assert (len(trips) == 1) == (0 < size <= TINY_BYTES)


@pytest.mark.parametrize("content", [b"", b"12", b"123456", b"1234567", b"1" * 100])
async def test_a_file_that_changes_once_it_is_open_gives_all_its_bytes(
    tmp_path, monkeypatch, content
):
    def open_and_change(*arguments):
        opened = real_open(*arguments)
        (tmp_path / "a").write_bytes(content)
        return opened

    real_open = mounted._open
    monkeypatch.setattr(mounted, "_open", open_and_change)
    (tmp_path / "a").write_bytes(b"12345")
    assert await read(tmp_path, "a") == (5, content)


async def test_the_verdict_on_a_folder_lets_no_barred_file_of_it_pass(tmp_path, monkeypatch):
    monkeypatch.setattr(mounted, "VERDICT_S", 1e12)
    (root := tmp_path / "root").mkdir()
    for path in (root / "plain", root / "token", tmp_path / "outside"):
        path.write_bytes(b"1")
    (root / "link").symlink_to(tmp_path / "outside")
    own = [root / "token"]
    assert await read(root, "plain", own) == (1, b"1")
    site = make_site(root)
    secret = (site.secrets / "operator.token").relative_to(root)
    for name in ("token", "cluster.toml", secret):
        with pytest.raises(mounted.Unreadable, match="own files"):
            await read(root, name, own)
    with pytest.raises(mounted.Unreadable, match="leads out of"):
        await read(root, "link", own)
