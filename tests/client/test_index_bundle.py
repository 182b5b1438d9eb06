"""The program that lists a bundle's members names each rightly, or names the bundle as unfit."""

import json
import subprocess
import tarfile
import zipfile

import polars as pl
import pytest

from carousel.client import index_bundle
from carousel.inputs import members
from carousel.inputs.archive import Archive
from carousel.protocol import members as cells
from carousel.protocol.worker import Input


@pytest.fixture
def listed(capsys):
    def run(path):
        index_bundle.main(str(path))
        rows = map(json.loads, capsys.readouterr().out.splitlines())
        return sorted(row.get("name") or f"problem: {row['problem']}" for row in rows)

    return run


def write_zip(path, names):
    with zipfile.ZipFile(path, "w") as bundle:
        for name in names:
            bundle.writestr(name, name * 9, zipfile.ZIP_DEFLATED)
    return path.read_bytes()


def test_an_incremental_tar_has_its_own_names(tmp_path, listed):
    names = ["run/a", "run/link", f"run/{'long' * 40}"]
    (tmp_path / "run").mkdir()
    for name in names[::2]:
        (tmp_path / name).write_text("x")
    (tmp_path / "run/link").hardlink_to(tmp_path / "run/a")
    subprocess.run(["tar", "-cf", "t.tar", "-g", "snapshot", "run"], cwd=tmp_path, check=True)
    assert listed(tmp_path / "t.tar") == names


def test_a_hard_link_with_no_target_is_not_dropped_in_silence(tmp_path, listed):
    with tarfile.open(tmp_path / "t.tar", "w") as tar:
        tar.addfile(tarfile.TarInfo("a"))
        link = tarfile.TarInfo("b")
        link.type, link.linkname = tarfile.LNKTYPE, "elsewhere"
        tar.addfile(link)
    assert "hard link" in listed(tmp_path / "t.tar")[0]


@pytest.mark.parametrize(("spelt", "name"), [("ü".encode(), "Zürich"), (b"u\x81", "Zu\0rich")])
def test_a_name_with_no_flag_in_a_zip_is_utf8_or_is_marked_as_unfit(tmp_path, listed, spelt, name):
    data = write_zip(path := tmp_path / "a.zip", ["Z__rich"])
    path.write_bytes(data.replace(b"Z__rich", b"Z" + spelt + b"rich"))
    assert listed(path) == [name]


def test_no_damaged_bit_of_a_zips_directory_loses_a_member_in_silence(tmp_path, listed):
    data = write_zip(path := tmp_path / "a.zip", "abc")
    for at in range(data.index(b"PK\1\2"), len(data)):
        for bit in range(8):
            path.write_bytes(data[:at] + bytes([data[at] ^ 1 << bit]) + data[at + 1 :])
            found = listed(path)
            assert found == list("abc") or found[0].startswith("problem: "), (at, bit)


@pytest.mark.parametrize("head", ["", "0\n"])
def test_a_tasks_members_are_read_also_as_format_4_stored_them(head):
    cell = f"{head}0 1 plain md5:0 1 /t.tar/a b\n512 1 plain md5:0 1 /t.tar/c"
    bundle = Input(*[0] * (len(Input.__struct_fields__) - len(Input.__struct_defaults__)))
    assert [it.path for it in cells.inputs(bundle, cell)] == ["/t.tar/a b", "/t.tar/c"]
    assert members.names_in(pl.Series([cell]).to_arrow()).to_list() == [["/t.tar/a b", "/t.tar/c"]]
    assert cells.has_changed(cell, 7) and not cells.has_changed(cell, 0)


def test_an_index_of_format_4_is_read_beside_a_new_one(tmp_path):
    old = pl.DataFrame({"bundle": "/a", "bundle_size": 1, "bundle_adler32": -1, "file": "/a/x"})
    old.write_parquet(tmp_path / "old")
    new = old.with_columns(bundle=pl.lit("/b"))
    new.insert_column(1, pl.Series(cells.HEAD, [7])).write_parquet(tmp_path / "new")
    index = members.Index([tmp_path / "old", tmp_path / "new"], pl.DataFrame())
    found = members._as_indexed(index, pl.Series(["/a", "/b"])).sort("bundle")
    assert found[cells.HEAD].to_list() == [0, 7]


def test_overlapping_patterns_hold_each_member_once(tmp_path, monkeypatch):
    files = [f"/a/{number:03}" for number in range(100)]
    rows = {"bundle": "/a", "bundle_size": 1, "bundle_adler32": -1, "file": files}
    pl.DataFrame(rows).write_parquet(tmp_path / "part")
    held, concat = [], pl.concat

    def counted(parts):
        whole = concat(parts)
        held.append(whole.height if isinstance(whole, pl.DataFrame) else 0)
        return whole

    monkeypatch.setattr(pl, "concat", counted)
    monkeypatch.setattr(members, "_of_bundles", lambda archive, index, rows, retired: rows)
    wild = pl.Series([f"/{'?' * number}*" for number in range(5)])
    found, unknown = members.find(Archive(), members.Index([tmp_path / "part"], None), wild)
    assert (found["file"].to_list(), len(unknown), max(held)) == (files, 0, len(files))
