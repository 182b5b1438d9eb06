"""Through `carousel://`, no fault passes for an absent file, and no old copy for a new one."""

import os
import shutil
import subprocess
import sys
import tarfile
import zipfile
from pathlib import Path
from zlib import adler32

import pytest

from carousel.client import Client, file_cache
from carousel.client.downloads import Download
from carousel.client.filesystem import CarouselFileSystem
from carousel.errors import BadInput, Conflict, Unavailable
from tests.support.batch_systems import users_python
from tests.support.clusters import Shell


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("faults"))
    (shell.folder / "raw").mkdir()
    shell.init("--archive", "raw", "--coordinators", 1, "--slots", 1)
    with shell.cluster(), Client(shell.site) as shell.client:
        yield shell


def add(carousel, files):
    for name, text in files.items():
        (path := carousel.folder / f"raw{name}").parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    carousel.client.scan_inventory(str(carousel.folder / "raw"))


@pytest.fixture
def run(carousel, tmp_path, monkeypatch):
    """Return a file system as a new process would have it. All share one cache."""

    def new(**options):
        monkeypatch.setattr(file_cache.FileCache, "_known", {})
        places = str(carousel.site.folder), str(tmp_path / "cache")
        return CarouselFileSystem(*places, False, skip_instance_cache=True, **options)

    return new


def test_a_file_that_is_in_the_cache_is_found_however_quickly_that_is_seen(
    carousel, run, monkeypatch
):
    add(carousel, {"/warm/0": "chunk"})
    run().cat_file("/warm/0")
    fs = run()
    loop, plain = fs._files._loop, fs._files._loop.run

    async def to_its_end(call):
        result = await call
        for request in list(fs._files._requests):
            await request
        return result

    monkeypatch.setattr(loop, "run", lambda call: plain(to_its_end(call)))
    assert fs.get_mapper("/warm").get("0") == b"chunk"


def test_a_cache_that_is_emptied_during_a_recall_does_not_pass_for_absence(
    carousel, run, tmp_path, monkeypatch
):
    async def emptied(*words):
        shutil.rmtree(tmp_path / "cache", ignore_errors=True)
        return await fetch(*words)

    add(carousel, {"/emptied/0": "chunk"})
    fetch, store = Download._fetch, run().get_mapper("/emptied")
    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(Download, "_fetch", emptied)
        store.get("0")
    assert store.get("0") == b"chunk"


def test_a_retired_file_does_not_pass_for_absent_unless_it_is_optional(carousel, run):
    add(carousel, {"/store/0": "chunk", "/store/1": "chunk"})
    carousel("inventory", "retire", "/store/1", "--yes")
    store = run().get_mapper("/store")
    assert (store.get("0"), store.get("2"), list(store)) == (b"chunk", None, ["0"])
    assert store.getitems(["0", "2"], on_error="omit") == {"0": b"chunk"}
    assert store.fs.cat(["/store/0", "/store/2"], on_error="omit") == {"/store/0": b"chunk"}
    for ask in store.get, store.__contains__, lambda key: store.getitems(["0", key], "omit"):
        with pytest.raises(Conflict, match="/store/1 is retired"):
            ask("1")
    assert run(optional_files="/store/1").get_mapper("/store").get("1") is None


def test_a_kept_cache_replaces_its_own_old_copies_and_nothing_else(carousel, run, tmp_path):
    add(carousel, {f"/kept/{name}": "old" for name in ("grown", "same-size", "edited", "stays")})
    run().cat("/kept/*")
    (tmp_path / "cache/kept/edited").write_text("the user's")
    (carousel.folder / "raw/kept/grown").write_text("newer")
    (carousel.folder / "raw/kept/same-size").write_text("new")
    (tmp_path / "new.csv").write_text("file,size\n/kept/grown,5\n/kept/same-size,3\n")
    carousel("inventory", "correct", tmp_path / "new.csv", "--yes", "--rewritten")
    with pytest.raises(Conflict, match=r"/kept/edited.*move it out of the cache"):
        (fs := run()).cat("/kept/*", on_error="return")
    found = fs.cat(["/kept/grown", "/kept/same-size", "/kept/stays"])
    assert found == {"/kept/grown": b"newer", "/kept/same-size": b"new", "/kept/stays": b"old"}
    assert (tmp_path / "cache/kept/edited").read_text() == "the user's"


def test_a_copy_that_changes_after_its_arrival_is_not_handed_out(carousel, run):
    add(carousel, {"/changed/0": "chunk"})
    Path((fs := run()).local_path("/changed/0")).write_text("other bytes")
    with pytest.raises(Conflict):
        fs.cat_file("/changed/0")


def test_a_folder_has_no_files_of_one_that_looks_the_same(carousel, run, tmp_path):
    add(carousel, {"/run 1/a": "1", "/run  1/b": "2"})
    assert run().find("/run 1") == [it.name for it in carousel.client.ls("/run 1/")] == ["/run 1/a"]
    assert run().find("/run  1") == ["/run  1/b"] and not run().exists("/run   1/b")
    assert carousel.client.get("/run 1", tmp_path / "got").files == 1


def test_fsspecs_double_star_can_be_read(carousel, run):
    add(carousel, {"/deep/a/b/c": "1"})
    assert run().cat("/deep/**/c") == {"/deep/a/b/c": b"1"}


def test_a_bundle_is_a_file_and_with_a_slash_a_folder(carousel, run, monkeypatch):
    (folder := carousel.folder / "raw/bundles").mkdir()
    with tarfile.open(folder / "t.tar", "w") as tar:
        tar.add(__file__, "in/x")
    with zipfile.ZipFile(folder / "z.zip", "w") as bundle:
        bundle.writestr("y", "y" * 99, zipfile.ZIP_DEFLATED)
    add(carousel, {})
    carousel("inventory", "index", "/bundles/*")
    fs = run()
    assert fs.find("/bundles") == fs.find("/bundles/t.tar") + fs.ls("/bundles/z.zip", False)
    assert fs.find("/bundles/t.tar/") == fs.glob("/bundles/t.tar/*/x") == ["/bundles/t.tar/in/x"]
    monkeypatch.setattr(os, "O_TMPFILE", os.O_DIRECTORY)  # which fails, as that does on FUSE
    assert fs.cat_file("/bundles/z.zip/y") == b"y" * 99
    assert fs.cat_file("/bundles/z.zip") == (folder / "z.zip").read_bytes()
    carousel("inventory", "retire", "/bundles/t.tar", "--yes")
    with pytest.raises(Conflict, match=r"/bundles/t\.tar is retired"):
        run().get_mapper("/bundles/t.tar/in").get("x")


POOL = """
import fsspec, multiprocessing, sys

def size(file):
    with file as opened:
        return len(opened.read())

if __name__ == "__main__":
    size(fsspec.open("carousel:///first"))
    with multiprocessing.get_context(sys.argv[1]).Pool(3) as pool:
        print(sum(pool.map(size, list(fsspec.open_files("carousel:///pool/*")), 1)))
"""


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_the_processes_of_a_pool_share_one_cache(carousel, tmp_path, method):
    add(carousel, {"/first": "1"} | {f"/pool/{n}": "12" for n in range(12)})
    (program := tmp_path / "pool.py").write_text(POOL)
    (tmp_path / "tmp").mkdir()
    before = len(carousel.client.campaigns())
    env = {"TMPDIR": str(tmp_path / "tmp"), "CAROUSEL_CLUSTER": str(carousel.site.folder)}
    said = subprocess.check_output([sys.executable, program, method], env=os.environ | env)
    assert int(said) == 24 and list((tmp_path / "tmp").iterdir()) == []
    assert [it.tasks for it in carousel.client.campaigns()[before:]] == [1, 12]


def test_a_pattern_whose_fetcher_was_killed_is_taken_over(carousel, run, tmp_path, monkeypatch):
    add(carousel, {"/left/0": "1", "/left/1": "1"})
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(file_cache.FileCache, "order", lambda *_: sys.exit())
        run(pattern="/left/*").cat_file("/left/0")
    assert list((tmp_path / "cache" / file_cache.ORDERS).iterdir())
    monkeypatch.setattr(file_cache, "ABANDONED_S", 0)
    assert run(pattern="/left/*").cat_file("/left/0") == b"1"
    assert carousel.client.campaigns()[-1].tasks == 2


PACKED = """
import fsspec, os, xarray as xr
from carousel.client import Client
packed = {"tas": {"dtype": "int16", "scale_factor": 0.1, "_FillValue": -1}}
xr.Dataset({"tas": ("day", [280.0])}).to_netcdf("raw/packed.nc", engine="scipy", encoding=packed)
with Client("cluster") as client:
    client.scan_inventory(os.path.abspath("raw"))
for decode in True, False:
    print(xr.open_mfdataset(fsspec.open_files("carousel:///packed*"), decode_cf=decode).tas.values)
"""


def test_xarray_decodes_only_if_asked(carousel):
    said = subprocess.check_output(users_python("-c", PACKED), cwd=carousel.folder, text=True)
    assert said.split() == ["[280.]", "[2800]"]


def test_a_map_groups_files_in_the_order_of_its_list(carousel):
    add(carousel, {f"/listed/{n}": "1" for n in range(4)})
    files = [f"/listed/{n}" for n in (3, 0, 2, 1)]
    job = carousel.client.map(lambda *its: [it.name for it in its], files=files, files_per_task=2)
    assert job.results(progress=False) == [["3", "0"], ["2", "1"]]


def test_a_map_keeps_the_order_of_members_and_folders_and_drops_none(carousel):
    add(carousel, {f"/days/{n}/x": str(n) for n in (8, 9, 10)} | {"/days/8/shared": ""})
    with tarfile.open(carousel.folder / "raw/days.tar", "w") as tar:
        for n in 8, 9, 10:
            tar.add(__file__, str(n))
    add(carousel, {})
    carousel("inventory", "index", "/days.tar")
    days, client = ["9", "10", "8"], carousel.client
    for key, top in ("members", "/days.tar"), ("folders", "/days"):
        names = [f"{top}/{day}" for day in days]
        assert client.map(lambda it: it.name, **{key: names}).results(progress=False) == days
        with pytest.raises(BadInput, match="2 times"):
            client.map(str, **{key: names * 2})
    with pytest.raises(BadInput, match="would give no result"):
        client.map(str, files=["/days/8/x", "/days/8/shared"], shared="{input_dir}/shared")


@pytest.mark.parametrize("name", ["/raw/first", "/cluster/cluster.toml", "/link/first"])
def test_no_file_lands_in_the_archive_or_on_the_clusters_own(carousel, name):
    add(carousel, {name: "other"})
    if not (link := carousel.folder / "link").exists():
        link.symlink_to("raw")
    with pytest.raises(BadInput, match=r"in the archive|the cluster's own files"):
        carousel.client.get(name, carousel.folder, overwrite=True)


def test_a_file_that_returns_with_its_checksum_keeps_its_edition_and_its_guess(carousel, tmp_path):
    add(carousel, {"/back/0": "same"})
    (row := tmp_path / "row.csv").write_text(
        f"file,size,adler32\n/back/0,4,0x{adler32(b'same'):x}\n"
    )
    carousel("inventory", "add", row, "--unchanged")
    job = carousel.client.map(str, files=["/back/0"])
    job.results(progress=False)
    (before,) = carousel.client.ls("/back/0", where=False)
    carousel("inventory", "retire", "/back/0", "--yes")
    carousel("inventory", "add", row)
    assert carousel.client.ls("/back/0", where=False) == [before] and before.position is None
    assert not len(carousel.client.outdated(job.name))
