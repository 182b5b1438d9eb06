"""A table that `inventory list` wrote can be given back, though its positions are estimates."""

import polars as pl
import pyarrow as pa
import pytest

from carousel.errors import BadInput
from carousel.inputs import inventory, unplaced


@pytest.fixture
def read(tmp_path):
    def read(text: str) -> pa.Table:
        (path := tmp_path / "listing.csv").write_text(text)
        return inventory.read(path)

    return read


def listed(known: pa.Table) -> str:
    entries = pl.DataFrame(known).with_columns(second_order=pl.lit(None, pl.Int64))
    return unplaced.as_listed(entries).drop(inventory.ORDERS).write_csv()


def test_estimates_may_overlap_and_keep_their_order(read):
    parts = "/a,T1,1,100\n/b,T1,2,9000\n/c,T1,3,100\n", "/d,T1,4,100\n"
    known = pa.concat_tables(read(f"file,cartridge,order,size\n{part}") for part in parts)
    assert not any(map(len, inventory.compare(known, read(listed(known)), correct=True)))
    copied = read(listed(known))
    assert listed(copied) == listed(known)
    for again in read(listed(copied)), read(f"file,cartridge,order,size\n{parts[0]}"):
        assert not inventory.compare(copied, again, correct=True).corrected
    edited = read(listed(known).replace(",9000,", ",9001,"))
    (row,) = inventory.compare(known, edited, correct=True).corrected.to_pylist()
    assert (row["file"], row["size"], row["order"]) == ("/b", 9001, 2)


def test_true_offsets_beside_them_still_may_not(read):
    head = "file,cartridge,position,size,position_estimated\n"
    with pytest.raises(BadInput, match="'/c'"):
        read(f"{head}/a,T1,0,9,1\n/b,T2,0,9,0\n/c,T2,5,9,\n")
