"""What an operator is told about files that do not match their checksums."""

import polars as pl

from tests.support.clusters import GZIP, Shell, write_files


def test_each_corrupt_file_is_named_and_by_its_own_name(tmp_path):
    carousel = Shell(tmp_path)
    write_files(tmp_path / "raw", 10, 1_000)
    carousel.init("--coordinators", 1, "--time-scale", 2_000)
    carousel("library", "ingest", "raw")
    listing = pl.read_csv(tmp_path / "cluster/raw.csv", infer_schema=False)
    wrong = pl.when(pl.int_range(pl.len()) < 4).then(pl.lit("0badf00d")).otherwise("adler32")
    listing.with_columns(adler32=wrong).write_csv(tmp_path / "wrong.csv")
    with carousel.cluster():
        carousel("inventory", "add", "wrong.csv")
        carousel("submit", carousel.campaign("zip", GZIP, {"datasets": ["raw"]}))
        assert "4 unreadable" in carousel("wait", "zip", status=3)
        text = carousel("failures", "zip")
    assert all(f"{name} cannot be read" in text for name in listing["file"][:4])
    assert "0badf00d" in text and " of file " not in text
