"""Slips in a listing or a pattern, which would silently give other files than were meant."""

import pytest

from carousel.errors import BadInput
from carousel.inputs import campaign, inventory


def read(folder, text):
    (path := folder / "listing.csv").write_text(text)
    return inventory.read(path)


@pytest.mark.parametrize(
    ("head", "first", "second"),
    [
        ("file,size,adler32", "/a,5,0a1b2c3d", "/b,5,4926eef9"),
        ("file,size,checksum", "/a,5,adler32=0a1b2c3d", "/b,5,adler32=4926eef9"),
        ("size,file", "5,/raw/a.dat", "5,/raw/b.dat"),
        ("file,size,mtime", "/a,5,2026-03-01T12:00:00", "/b,5,2026-04-01T12:00:00"),
        ("file,size,second_cartridge", "/a,5,HX01", "/b,5,HY02"),
    ],
)
def test_a_listing_that_is_cut_anywhere_in_its_last_cell_is_refused(tmp_path, head, first, second):
    whole = "\n".join([head, first, first.replace("/a", "/c"), second])
    assert len(read(tmp_path, whole)) == 3
    for end in range(whole.rindex(",") + 1, len(whole)):
        with pytest.raises(BadInput, match="line 4: the last line has no end"):
            read(tmp_path, whole[:end])


@pytest.mark.parametrize("row", ["total,12", "Grand Total:,99", "合计,12"])
def test_a_total_is_no_file(tmp_path, row):
    with pytest.raises(BadInput, match=r"line 4: .* looks like a total"):
        read(tmp_path, f"file,size\n/a,5\n/b,7\n{row}\n")


@pytest.mark.parametrize("rows", ["/a,5\n/b,7\n/total,12", "a,5\nb,7\nc,12", "/a,5\n/b,0\nc,5"])
def test_a_file_may_be_as_large_as_all_others(tmp_path, rows):
    assert len(read(tmp_path, f"file,size\n{rows}\n")) == 3


@pytest.mark.parametrize(
    "keys",
    [
        {"inputs": {"files": "/2026/**/*.fits"}},
        {"inputs": {"datasets": ["/2026/**/*.fits"]}},
        {"inputs": {"outputs_of": "reco", "files": ["/2026/**/*.fits"]}},
        {"destination": {"url": "/x", "routes": [{"url": "/y", "files": "/2026/**/*.fits"}]}},
    ],
)
def test_a_double_star_is_refused_with_the_pattern_that_was_meant(keys):
    with pytest.raises(BadInput, match=r"write '/2026/\*\.fits'"):
        campaign.read({"name": "a", "command": ["true"], "inputs": {"files": "*"}} | keys)
