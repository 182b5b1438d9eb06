"""A task table's further columns, from the user's file to the leader's reading of the upload."""

import datetime

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from carousel.coordinator import tables
from carousel.errors import BadInput
from carousel.inputs import campaign
from carousel.protocol.forecast import Forecast
from tests.support.requests import small

FLAT = {
    "empty": [None, None],
    "run": [17, 18],
    "digits": ["1", "2.5"],
    "note": ["good night", None],
    "essay": ["x" * 4_096, "y" * 5_000],
    "day": [datetime.date(2027, 1, 7)] * 2,
    "kind": pl.Series(["dark", "flat"], dtype=pl.Categorical),
    "grade": pl.Series(["a", None], dtype=pl.Enum(["a"])),
}
NESTED = {
    "tags": [["a", None, "b"], []],
    "no tags": pl.Series([None, []], dtype=pl.List(pl.String)),
    "kinds": pl.Series([["a"], None], dtype=pl.List(pl.Categorical)),
    "runs": [[1], [2, 3]],
    "who": [{"name": "a"}, {"name": "b"}],
    "raw": [b"\xff", b""],
}
MANY = {f"note {n}": [f"a{n}", f"b{n}"] for n in range(40)}


def read(folder, name: str, suffix: str, path: bool, columns: dict):
    """With `path`, the table lacks the first letter of each name."""
    files = pl.read_csv(folder / "tasks.csv")["file"].head(2)
    rows = pl.DataFrame({"task": ["a", "b"], "file": files.str.slice(path)} | columns)
    getattr(rows, f"write_{suffix}")(folder / f"table.{suffix}")
    text = f'name = "{name}"\ncommand = ["true"]\ninputs.tasks = "table.{suffix}"\n'
    (folder / "c.toml").write_text(text + f'inputs.path = "{files[0][0]}{{name}}"' * path)
    return campaign.read(folder / "c.toml")


@pytest.mark.parametrize("path", [False, True])
@pytest.mark.parametrize("suffix", ["csv", "parquet"])
async def test_further_columns_are_ignored_unless_they_name_a_file(tmp_path, suffix, path):
    kinds = FLAT | (NESTED if suffix == "parquet" else {})
    async with small(tmp_path) as (_, client):
        for n, columns in enumerate([*({name: kinds[name]} for name in kinds), kinds | MANY]):
            offer = read(tmp_path, f"c{n}", suffix, path, columns)
            await client.submit(offer)
            assert (await client.status()).campaigns[-1].name == f"c{n}"
        await client.submit(offer, sample=1)
        await client.plan(*read(tmp_path, "planned", suffix, path, columns), Forecast)

        dark = pl.read_csv(tmp_path / "tasks.csv")["file"][3][path:]
        offer = read(tmp_path, "bad", suffix, path, MANY | {"dark": ["none", dark]})
        with pytest.raises(BadInput, match=r"(line 3|row 2): column 43 \('dark'\) has"):
            await client.submit(offer)


def test_the_texts_in_an_uploads_lists_are_weighed(tmp_path):
    def weight(text: str, count: int) -> int:
        texts = pa.array([[text] * count], pa.large_list(pa.large_string()))
        pq.write_table(pa.table({"other_texts": texts}), tmp_path / "upload")
        return tables.upload_weight(tmp_path / "upload", 1_000)

    assert weight("x", 100) <= 1_000 < min(weight("", 2_000), weight("x" * 4_000, 100))
    with pytest.raises(BadInput, match="longer than 4,096 bytes"):
        weight("x" * 5_000, 1)


@pytest.mark.parametrize("word", ["x", "{dataset}"])
def test_a_destinations_path_keeps_the_column_dataset(tmp_path, word):
    (tmp_path / "t.csv").write_text("task,file,dataset\na,/raw/a,muons\n")
    text = f'name = "c"\ncommand = ["echo", "{word}"]\ninputs.tasks = "t.csv"\n'
    (tmp_path / "c.toml").write_text(text + '[destination]\nurl = "o"\npath = "{dataset}/{task}"')
    assert "muons" in campaign.read(tmp_path / "c.toml")[1].to_pylist()[0].values()
