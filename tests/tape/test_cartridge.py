import json
import os
import random
import subprocess
import sys
import zlib

import polars as pl
import pytest

from carousel.config import LibraryConfig
from carousel.errors import BadInput, Conflict, Corrupt, VersionMismatch
from carousel.inputs import inventory
from carousel.tape.simulator import cartridge, recipe, synthetic
from carousel.tape.simulator.cartridge import Shelf
from carousel.tape.simulator.ingest import ingest
from tests.support.sites import make_site
from tests.support.tape import archive

NAMES = ["a.txt", "empty", 'deep/er/"quoted", too', "-rf", " é; $(x)", "big"]


@pytest.fixture
def folder(tmp_path):
    rng = random.Random(1)
    for name, size in zip(NAMES, [10, 0, 500, 70_000, 3, 2_500_000], strict=True):
        path = tmp_path / "runs" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(rng.randbytes(size))
    return tmp_path / "runs"


def whole(extent):
    return b"".join(map(extent.read, range(0, extent.length, cartridge.CHUNK_BYTES)))


def test_the_inventory_of_an_ingest_finds_every_byte(folder, tmp_path):
    done = ingest(folder, tmp_path / "cluster", LibraryConfig(size_scale=7), tmp_path / "list.csv")
    rows = inventory.read(tmp_path / "list.csv").to_pylist()
    assert sorted(row["file"] for row in rows) == sorted(f"/runs/{name}" for name in NAMES)
    assert len(done.cartridges) > 1
    for row in rows:
        data = (tmp_path / row["file"][1:]).read_bytes()
        extent = Shelf(tmp_path / "cluster/tape").open(row["cartridge"]).find(row["file"])
        assert (whole(extent), row["adler32"]) == (data, zlib.adler32(data))
        assert (extent.position, extent.size) == (7 * row["position"], 7 * row["size"])


def test_a_second_ingest_never_touches_the_first(folder, tmp_path):
    cluster, config = tmp_path / "cluster", LibraryConfig()
    cluster.mkdir()
    first = ingest(folder, cluster, config)
    before = {path: path.read_bytes() for path in cluster.rglob("*.*")}
    with pytest.raises(Conflict, match="never rewritten"):
        ingest(folder, cluster, config, tmp_path / "other.csv")
    with pytest.raises(Conflict, match="exists already"):
        ingest(folder, cluster, config, cluster / "runs.csv", "again")
    second = ingest(folder, cluster, config, dataset="again")
    assert not set(first.cartridges) & set(second.cartridges)
    assert all(path.read_bytes() == data for path, data in before.items())


def test_the_clusters_secrets_and_odd_entries_stay_off_tape(folder):
    make_site(folder / "cluster")
    os.mkfifo(folder / "pipe")
    (folder / "loop").symlink_to(folder)
    done = ingest(folder, folder / "cluster", LibraryConfig())
    assert done.files == len(NAMES)
    assert done.skipped == [str(folder / name) for name in ("cluster", "loop", "pipe")]


def test_a_refused_ingest_leaves_nothing(folder, tmp_path):
    cluster, config = tmp_path / "cluster", LibraryConfig()
    with pytest.raises(BadInput, match="absent: No such file"):
        ingest(tmp_path / "absent", cluster, config)
    with pytest.raises(BadInput, match="absent"):
        ingest(folder, cluster, config, tmp_path / "absent/list.csv")
    for name in ("new\nline", "trailing "):
        (folder / name).touch()
        with pytest.raises(BadInput, match="rename the file"):
            ingest(folder, cluster, config)
        (folder / name).unlink()
    assert not list((cluster / "tape").iterdir())


def test_verify_names_the_damaged_file(folder, tmp_path):
    site = make_site(tmp_path / "cluster")

    def library(*words):
        command = [sys.executable, "-m", "carousel", "library", *words, "--json", "-c", site.folder]
        done = subprocess.run(command, capture_output=True, check=False)
        return done.returncode, json.loads(done.stdout)

    assert library("ingest", folder, "--cartridge-size", "1GB")[1]["cartridges"] == ["TC0001"]
    assert library("verify")[0] == 0
    path = Shelf(site.folder / "tape").path("TC0001")
    path.chmod(0o644)
    with path.open("r+b") as file:
        file.seek(1_000_000)
        file.write(b"rot")
    code, answer = library("verify")
    assert code == 1
    assert "'/runs/big'" in answer["damaged"]["TC0001"]


@pytest.mark.parametrize(
    ("change", "error"),
    [
        (lambda data: data.replace(b"cartridge 1", b"cartridge 2"), VersionMismatch),
        (lambda data: data[:-50], Corrupt),
        (lambda data: b"", Corrupt),
    ],
)
def test_a_cartridge_of_another_version_or_cut_short_is_refused(tmp_path, change, error):
    archive(tmp_path, [100])
    shelf = Shelf(tmp_path)
    shelf.path("bad").write_bytes(change(shelf.path("T0").read_bytes()))
    with pytest.raises(error):
        shelf.open("bad")


def test_scaling_keeps_the_order_of_rows_and_lets_no_files_overlap(tmp_path):
    rng, rows, position = random.Random(2), [], 0
    for n in range(200):
        size = rng.choice([1, 999, 1_000, 1_001, 2 * 10**9 if n == 7 else 5_500])
        rows.append({"file": f"f{n}", "cartridge": f"../{n % 3}", "position": position})
        rows[-1] |= {"size": size, "dataset": "d"}
        position += size
    rng.shuffle(rows)
    scaled = pl.DataFrame(synthetic.build(tmp_path / "tape", pl.DataFrame(rows).to_arrow(), 1_000))
    for row, (name, label, _, size, _, adler32) in zip(rows, scaled.iter_rows(), strict=True):
        extent = Shelf(tmp_path / "tape").open(label).find(row["file"])
        assert (extent.position, extent.size) == (row["position"], row["size"])
        assert size == -(-row["size"] // 1_000)
        assert whole(extent) == recipe.content(name, size)
        assert int(adler32, 16) == zlib.adler32(whole(extent))
    tail = (pl.col("position") + pl.col("size")).shift().over("cartridge")
    assert scaled.sort("position").filter(pl.col("position") < tail).is_empty()
    assert [path.name for path in tmp_path.iterdir()] == ["tape"]
