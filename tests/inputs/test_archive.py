"""The index gives the answers that a pass over the whole inventory would, whatever its files do."""

import errno
import fnmatch
import gc
import pickle
from functools import partial
from pathlib import Path
from random import Random

import numpy as np
import polars as pl
import pyarrow as pa
import pytest

from carousel.errors import CarouselError
from carousel.inputs import archive as archives
from carousel.inputs import comparison, inventory, matching, resolve, selection
from carousel.inputs.archive import Archive, Overrun, keys, segment, sheets
from carousel.inputs.archive.segment import Segment
from carousel.inputs.lookup import ABSENT
from carousel.inputs.source import Source

SOURCE = Source("the patterns")


def listing(numbers, cartridge=lambda n: f"T{n // 50}", **given) -> pa.Table:
    rows = [
        {
            "file": f"/raw/run{n % 7}/{n // 30}/é{n}.dat",
            "cartridge": cartridge(n),
            "position": n * 100,
            "size": 10 + n % 90,
            "dataset": f"d{n // 20}" * bool(n % 11),
            "adler32": n + 2,
            "second_cartridge": f"S{n % 3}" if n % 5 == 0 else None,
            "second_position": n * 100 if n % 5 == 0 else -1,
        }
        | given
        for n in numbers
    ]
    return pa.Table.from_pylist(rows, inventory.SCHEMA)


def on_disk(folder: Path, *tables: pa.Table) -> Archive:
    segments = [Segment(partial(pa.Table.slice, x), folder / str(n)) for n, x in enumerate(tables)]
    return Archive(folder).plus(segments)


def patterns(*names: str) -> pl.DataFrame:
    return pl.DataFrame({"name": names, "line": 1})


@pytest.fixture
def tiny(monkeypatch):
    """A few hundred files then fill many parts, zones and runs."""
    for module, name, value in (
        (archives, "PART_FILES", 37),
        (archives, "ZONE_FILES", 8),
        (archives, "PAGE_FILES", 4),
        (archives, "FEW_ZONES", 2),
        (archives, "MOST_MERGED", {0: 128, 1: 512}),
        (segment, "PART_ROWS", 64),
        (segment, "ZONE_FILES", 8),
        (segment, "PAGE_FILES", 4),
        (segment, "FEW_NAMES", 5),
    ):
        monkeypatch.setattr(module, name, value)


def draw_change(rng: Random, count: int):
    some = rng.sample(range(count + 5), min(rng.choice([1, 3, 40]), count))
    match rng.choice("aaamocr") if count else "a":
        case "a":
            return "compare", listing(rng.sample(range(count, count + 150), rng.choice([1, 150])))
        case "m":
            return "compare", listing(some, lambda _: rng.choice("UVW"))
        case "o":
            return "compare", listing(some[:1], file="/new", position=rng.randrange(count * 100))
        case "c":
            return "compare", listing(some, dataset="other", size=rng.choice([5, 5_000])), True
    return "retire", listing(some).select(["file"])


def outcome(function, *arguments):
    try:
        return function(*arguments)
    except CarouselError as error:
        return type(error)


@pytest.mark.parametrize("seed", range(6))
def test_any_history_of_changes_reads_as_one_table_would(tiny, seed):
    rng, archive, rows = Random(seed), Archive(), []
    schema = inventory.SCHEMA.append(pa.field("retired", pa.bool_()))
    for _ in range(25):
        verb, *offer = draw_change(rng, len(rows))
        changes = outcome(getattr(comparison, verb), archive, *offer)
        whole = pa.Table.from_pylist(rows, schema)
        assert changes == outcome(getattr(inventory, verb), whole, *offer)
        for table in filter(len, () if isinstance(changes, type) else changes):
            archive = archive.plus([Segment(table.slice)])
            for row in table.to_pylist():
                place = row.pop("id", len(rows))
                rows[place : place + 1] = [{"retired": False} | row]
    files = pl.DataFrame(pa.Table.from_pylist(rows, schema))
    ids = np.array(rng.sample(range(len(rows)), len(rows)), np.int32)
    assert archive.take(ids, inventory.SCHEMA.names).equals(files.drop("retired")[ids])
    expected = np.where(files["retired"][ids], ABSENT, ids)
    assert archive.rows_of(files["file"][ids]).tolist() == expected.tolist()
    for column, pattern in (
        *(("file", x) for x in ("/raw/run3/*", "/raw/run1/2/é6*", "/raw/r*/1/*", "*5.dat", "/x*")),
        *(("dataset", x) for x in ("d3", "d1*", "other", "none")),
        *(("cartridge", x) for x in ("T1", "[UV]")),
    ):
        asked = SOURCE, patterns(pattern), archive
        found, used = (
            matching.by_name(*asked, archive.is_listed)
            if column == "file"
            else matching.by_label(*asked, column, archive.is_listed)
        )
        matches = [fnmatch.fnmatchcase(it[column], pattern) and not it["retired"] for it in rows]
        assert (found.tolist(), used[0]) == (np.flatnonzero(matches).tolist(), any(matches))


def test_names_with_the_same_hash_are_told_apart():
    names = pl.Series(["plumless", "buckeroo"])
    assert keys.hashes(names, keys.NAME).tolist() == [0x4DDB0C25 << 32] * 2  # in every release
    assert Archive.of(listing([1], file="plumless")).ids_of(names).tolist() == [0, ABSENT]


@pytest.mark.parametrize(
    ("kind", "name"),
    [
        ("paths", "/raw/run3/100/é3006.dat"),
        ("basenames", "é3006.dat"),
        ("datasets", "d150"),
        ("patterns", "/raw/run3/100/*"),
    ],
)
def test_a_small_selection_reads_little(monkeypatch, kind, name):
    monkeypatch.setattr(archives, "FEW_ZONES", 0)
    archive = Archive.of(listing(range(10_000)), listing(range(10_000, 20_000)))

    def tasks(name, kind):
        rules = selection.Rules(kind=kind, source="in", shared=["/raw/run0/0/é0.dat"])
        chosen = iter([selection.pack(rules, patterns(name))])
        return resolve.resolve_parts(chosen, archive.allowing(200), False).tasks

    assert [3006, 0] in tasks(name, kind)["files"].to_pylist()
    with pytest.raises(Overrun):
        tasks("*", "patterns")


def test_a_selection_is_not_small_if_its_shared_inputs_make_its_list_large():
    archive = Archive.of(listing(range(1_000)))
    names = archive.names(np.arange(40, dtype=np.int32)).to_list()

    def tasks(shared):
        rules = selection.Rules(kind="datasets", source="in", shared=shared)
        chosen = iter([selection.pack(rules, patterns("*"))])
        return resolve.resolve_parts(chosen, archive.allowing(1_500), False).tasks

    assert tasks(names[:2])["files"][0].as_py() == [2, 0, 1]
    with pytest.raises(Overrun):
        tasks(names)


def test_a_small_addition_reads_little():
    archive = Archive.of(listing(range(1, 20_000, 5))).allowing(200)
    assert len(comparison.compare(archive, listing([19_997, 19_998])).added) == 2


def test_many_additions_leave_few_runs_and_no_spare_file(tmp_path):
    archive = Archive(tmp_path)
    for day in range(100):
        archive = archive.plus([Segment(partial(listing, range(day * 10, day * 10 + 10)))])
    gc.collect()
    runs = [run for its in archive._runs.values() for run in its]
    assert len(list(tmp_path.iterdir())) <= len(runs) <= 12
    assert archive.ids_of(pl.Series(listing(range(1_000))["file"])).tolist() == list(range(1_000))


def check_answers(archive: Archive, table: pa.Table) -> None:
    files, ids = pl.DataFrame(table), np.arange(len(table))
    assert archive.ids_of(files["file"]).tolist() == ids.tolist()
    assert archive.take(ids, table.column_names).equals(files)
    found = matching.by_label(SOURCE, patterns("d*"), archive, "dataset")[0]
    assert found.tolist() == np.flatnonzero(files["dataset"] != "").tolist()


@pytest.mark.parametrize("mapped", [False, True])
@pytest.mark.parametrize("fill", [None, 0], ids=["a flipped bit", "zeros"])
def test_no_damaged_byte_of_the_index_is_believed(tmp_path, monkeypatch, mapped, fill):
    monkeypatch.setattr(sheets, "MAPPED_BYTES", 512 if mapped else 2**20)
    table = listing(range(200))
    archive = on_disk(tmp_path, table[:100], table[100:])
    for path in sorted(tmp_path.iterdir()):
        for place in range(0, len(good := path.read_bytes()), 397):
            with path.open("r+b") as file:
                file.seek(place)
                file.write(bytes([good[place] ^ 4]) if fill is None else bytes(600))
            check_answers(archive, table)
            check_answers(pickle.loads(pickle.dumps(archive)), table)


def test_an_index_that_was_cut_short_or_removed_is_made_again(tmp_path):
    table = listing(range(200))
    archive, good = on_disk(tmp_path, table), (tmp_path / "0").read_bytes()
    for length in (0, 5, 12, len(good) // 2, len(good) - 1):
        (tmp_path / "0").write_bytes(good[:length])
        check_answers(on_disk(tmp_path, table), table)
    (tmp_path / "0").unlink()
    check_answers(archive, table)


def test_a_stored_index_is_not_made_again(tmp_path):
    on_disk(tmp_path, table := listing(range(200)))
    check_answers(Archive().plus([Segment(pytest.fail, tmp_path / "0")]), table)


def test_on_a_full_disk_the_index_is_kept_in_memory(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(Path, "replace", full)
    table = listing(range(200))
    check_answers(on_disk(tmp_path, table[:100], table[100:]), table)
    assert not list(tmp_path.iterdir())


def test_a_full_run_of_keys_is_merged_once_for_all_starts(tiny, tmp_path):
    tables = listing(range(40)), listing(range(40, 80))
    on_disk(tmp_path, *tables)
    gc.collect()
    kept = {path: path.stat().st_mtime_ns for path in tmp_path.glob("*+*")}
    names = pl.Series(tables[1]["file"])
    assert on_disk(tmp_path, *tables).rows_of(names).tolist() == list(range(40, 80))
    assert kept and kept == {path: path.stat().st_mtime_ns for path in tmp_path.glob("*+*")}
    for path in kept:
        path.write_bytes(bytes(64) + path.read_bytes()[64:])
    assert on_disk(tmp_path, *tables).rows_of(names).tolist() == list(range(40, 80))
    sheets_now = [Segment(table.slice, tmp_path / str(n)) for n, table in enumerate(tables)]
    restored = Archive(tmp_path).plus([Segment(listing(range(80, 180)).slice), *sheets_now])
    assert restored.rows_of(names).tolist() == list(range(140, 180))
