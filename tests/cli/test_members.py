"""Members of tar and zip bundles, on a running cluster."""

import hashlib
import io
import random
import shutil
import sqlite3
import tarfile
import unicodedata
import zipfile
import zlib
from contextlib import closing
from functools import partial

import pytest

from carousel.client import Client
from tests.support.clusters import Shell
from tests.support.expected_failures import known

BAD_INPUT, HELD, INCOMPLETE = 2, 3, 7
COPY = ["cp", "{inputs}", "{output}"]
LONG = "deep/" * 30 + "é x.nc"
SIZES = {"run/a1.nc": 5, "run/a2.nc": 0, "run/a3.nc": 300_000, LONG: 70, "log.txt": 1_500}


def contents(seed):
    draw = random.Random(seed)
    return {
        name: draw.randbytes(size // 2) + bytes(size - size // 2) for name, size in SIZES.items()
    }


def write_tar(path, files, mode="w"):
    """Return the offset of each member's header."""
    offsets = {}
    with tarfile.open(path, mode) as tar:
        for name, data in files.items():
            offsets[name], head = tar.offset, tarfile.TarInfo(name)
            head.size = len(data)
            tar.addfile(head, io.BytesIO(data))
    return offsets


def write_zip(path, files):
    with zipfile.ZipFile(path, "w") as bundle:
        for number, (name, data) in enumerate(files.items()):
            bundle.writestr(name, data, zipfile.ZIP_STORED if number % 2 else zipfile.ZIP_DEFLATED)


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    """The buffer takes two of the four bundles."""
    shell = Shell(folder := tmp_path_factory.mktemp("members"))
    (shell_raw := folder / "raw/b").mkdir(parents=True)
    shell.members = {}
    for seed, name in enumerate(["one.tar", "two.tar", "three.tar", "four.zip"]):
        (write_zip if "zip" in name else write_tar)(shell_raw / name, files := contents(seed))
        shell.members |= {f"/b/{name}/{inner}": data for inner, data in files.items()}
    (folder / "raw/calibration").write_text("shared")
    shell.init("--archive", "raw", "--cap", "800kB", "--coordinators", 1, "--slots", 3)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell("inventory", "scan", "raw")
        assert "Indexed 20 members of 4 bundles" in shell("inventory", "index", "/b/*")
        yield shell


def add(carousel, name, write):
    (path := carousel.folder / "raw" / name).parent.mkdir(exist_ok=True)
    result = write(path)
    carousel("inventory", "scan", "raw")
    return result


def results(carousel, campaign):
    """Return each committed output file's bytes, by the input that the manifest gives for it."""
    carousel("wait", campaign)
    carousel.client.fetch(campaign, folder := carousel.folder / campaign, overwrite=True)
    return {
        name: (folder / row["task"] / name.rpartition("/")[2]).read_bytes()
        for row in carousel.client.manifest(campaign).to_pylist()
        for name in row["inputs"]
    }


def test_a_task_gets_only_its_members_through_a_redo_and_a_restart(carousel):
    inputs = {"members": ["*.nc"], "files_per_task": 3, "shared": ["/calibration"]}
    reads = carousel.client.status().tape.read_files
    carousel("submit", carousel.campaign("some", COPY, inputs))
    wanted = {name: data for name, data in carousel.members.items() if name.endswith(".nc")}
    assert results(carousel, "some") == wanted | {"/calibration": b"shared"}
    assert carousel.client.campaign("some").tasks == 8
    assert carousel.client.status().tape.read_files == reads + 5
    carousel.local.stop("c1")
    carousel.local.start("c1")
    carousel.local.wait_ready()
    carousel("redo", "some", "--name", "again", "--task", 5, "--yes")
    assert results(carousel, "some") == wanted | {"/calibration": b"shared"}
    assert len(list((carousel.folder / "some/5").iterdir())) == 2
    assert results(carousel, "again").items() < (wanted | {"/calibration": b"shared"}).items()
    assert "read members" in carousel("outputs", "some", "--remainder", "x.csv", status=BAD_INPUT)
    step = carousel.campaign("raw", COPY, {"outputs_of": "some", "with_raw": True})
    assert "`with_raw` cannot" in carousel("submit", step, status=BAD_INPUT)


def test_a_command_must_name_all_members_and_a_pattern_must_match(carousel):
    one = carousel.campaign(
        "few", ["cp", "{input}", "{output}"], {"members": "*", "files_per_task": 2}
    )
    assert "{inputs}" in carousel("submit", one, status=BAD_INPUT)
    slip = carousel.campaign("slip", COPY, {"members": ["*.nc", "*.cn"]})
    assert "no member of an indexed bundle matches '*.cn'" in carousel(
        "submit", slip, status=BAD_INPUT
    )


def test_map_gives_each_member_its_result(carousel):
    mapped = carousel.client.map(lambda path: len(open(path, "rb").read()), members="*/run/*")  # noqa: SIM115
    sizes = {name: len(data) for name, data in carousel.members.items() if "/run/" in name}
    assert dict(mapped.items(progress=False)) == sizes


def test_ls_and_get_name_members_beside_files(carousel):
    listed = [(it.name, it.files) for it in carousel.client.ls("/b/one.tar/")]
    assert listed == [("/b/one.tar/deep/", 1), ("/b/one.tar/log.txt", 1), ("/b/one.tar/run/", 3)]
    assert [it.name for it in carousel.client.ls("/b/one.tar")] == ["/b/one.tar"]
    for _ in range(2):
        got = carousel.client.get(["/b/*/run/*", "/calibration"], carousel.folder / "got")
    assert (got.files, got.already_there) == (13, 13)
    for name in filter(lambda it: "/run/" in it, carousel.members):
        assert (carousel.folder / "got" / name[1:]).read_bytes() == carousel.members[name]


def test_a_bundle_that_cannot_be_read_by_member_is_named_with_the_cause(carousel):
    whole = (carousel.folder / "raw/b/one.tar").read_bytes()
    offsets = add(carousel, "bad/z.tar.gz", lambda path: write_tar(path, contents(0), "w:gz"))
    for name, data in {
        "cut.tar": whole[:100_000],
        "ends.tar": whole[: offsets[LONG]],
        "rotten.tar": whole[: offsets[LONG]] + b"x" * 512 + whole[offsets[LONG] + 512 :],
        "cut.zip": (carousel.folder / "raw/b/four.zip").read_bytes()[:-30],
        "text.tar": b"hello",
    }.items():
        (carousel.folder / "raw/bad" / name).write_bytes(data)
    names = {"../up": b"1", "a/../../up": b"2", "/etc/fine": b"3", "./also": b"4", "x\udcff": b"5"}
    add(carousel, "bad/names.tar", lambda path: write_tar(path, names))
    found = carousel.json("inventory", "index", "/bad/*", status=INCOMPLETE)
    assert (found["bundles"], found["members"], found["left_out"], found["failed"]) == (1, 2, 3, 6)
    causes = dict(problem.split(": ", 1) for problem in found["problems"])
    assert "with gzip" in causes["/bad/z.tar.gz"] and "no whole" in causes["/bad/cut.zip"]
    assert all("damaged" in causes[f"/bad/{name}.tar"] for name in ("cut", "ends", "rotten"))
    members = [it.name for it in carousel.client.ls("/bad/*.tar/*")]
    assert members == ["/bad/names.tar/also", "/bad/names.tar/etc/fine"]
    carousel("inventory", "retire", *causes, "--yes")  # other tests' patterns lead into them


def correct(carousel, name):
    """Tell the inventory the file's present size and checksum."""
    data = (carousel.folder / f"raw{name}").read_bytes()
    table = f"file,size,adler32\n{name},{len(data)},{zlib.adler32(data):08x}\n"
    (carousel.folder / "correct.csv").write_text(table)
    carousel("inventory", "correct", "correct.csv", "--yes")


@pytest.mark.parametrize("end", ["*.tar/*.txt", "*/u*.txt", "*.txt"])
def test_a_pattern_does_not_pass_over_a_bundle_that_has_no_index(carousel, end):
    name = f"unindexed{len(end)}"
    pattern, to = f"/{name}/{end}", carousel.folder / name
    add(carousel, f"{name}/a.tar", lambda path: write_tar(path, {"u1.txt": b"1"}))
    add(carousel, f"{name}/b.tar", lambda path: write_tar(path, {"u2.txt": b"2"}))
    carousel("inventory", "index", f"/{name}/a.tar")
    campaign = carousel.campaign(name, COPY, {"members": pattern})
    for words in (("submit", campaign), ("get", pattern, "--to", to)):
        assert f"no index, such as '/{name}/b.tar'" in carousel(*words, status=BAD_INPUT)
    assert carousel.client.get(f"/{name}/a*.tar/*", to).done == 1
    carousel("submit", campaign, "--skip-unknown")
    (ended,) = carousel.client.wait([name])
    assert (ended.committed, ended.skipped) == (1, 1)
    carousel("inventory", "retire", f"/{name}/b.tar", "--yes")
    assert carousel.client.get(pattern, to).done == 1


def test_a_pattern_does_not_pass_over_an_unindexed_bundle_with_another_suffix(carousel):
    for name in "ab":
        add(carousel, f"odd/{name}.pack", lambda path: write_tar(path, {"odd.txt": b"1"}))
    carousel("inventory", "index", "/odd/a.pack")
    for pattern in "/odd/*.pack/odd.txt", "/odd/*/odd.txt":
        campaign = carousel.campaign("odd", COPY, {"members": pattern})
        assert "no index" in carousel("submit", campaign, status=BAD_INPUT)


@known("journal/bugs/unindexed-bundle-with-another-suffix.md")
def test_nor_over_one_whose_suffix_no_indexed_bundle_has(carousel):
    for name in "a.tar", "b.pack":
        add(carousel, f"mixed/{name}", lambda path: write_tar(path, {"mixed.txt": b"1"}))
    carousel("inventory", "index", "/mixed/a.tar")
    campaign = carousel.campaign("mixed", COPY, {"members": "/mixed/*/mixed.txt"})
    assert "no index" in carousel("submit", campaign, status=BAD_INPUT)


def test_a_corrected_bundle_of_the_same_size_needs_a_new_index(carousel):
    add(carousel, "e/t.tar", lambda path: write_tar(path, {"x": b"old"}))
    carousel("inventory", "index", "/e/t.tar")
    write_tar(path := carousel.folder / "raw/e/t.tar", {"x": b"new"}, "a")
    (carousel.folder / "e.csv").write_text(f"file,size\n/e/t.tar,{path.stat().st_size}\n")
    carousel("inventory", "correct", "e.csv", "--yes", "--rewritten")
    campaign = carousel.campaign("edition", COPY, {"members": "/e/t.tar/x"})
    assert "has changed since it was indexed" in carousel("submit", campaign, status=BAD_INPUT)
    carousel("inventory", "index", "/e/t.tar")
    carousel("submit", campaign)
    assert results(carousel, "edition") == {"/e/t.tar/x": b"new"}


def test_a_pattern_of_members_ignores_how_accents_are_encoded(carousel):
    for form in "NFC", "NFD":
        member = {unicodedata.normalize(form, "Zürich.txt"): b"1"}
        add(carousel, f"accents/{form}.tar", partial(write_tar, files=member))
    carousel("inventory", "index", "/accents/*")
    assert len(carousel.client.ls("/accents/*/Zürich.txt")) == 2


def test_a_shared_file_that_would_be_a_member_is_refused(carousel):
    (carousel.folder / "raw/b/log.txt").write_text("beside the bundle")
    carousel("inventory", "scan", "raw")
    inputs = {"members": "/b/one.tar/run/a1.nc", "shared": "{input_dir}/../log.txt"}
    said = carousel("submit", carousel.campaign("beside", COPY, inputs), status=BAD_INPUT)
    assert "would be the member '/b/one.tar/log.txt'" in said
    carousel("inventory", "retire", "/b/log.txt", "--yes")


def test_a_bundle_that_tape_has_lost_keeps_no_other_out_of_the_index(carousel):
    for name in "kept", "lost":
        add(carousel, f"l/{name}.tar", lambda path: write_tar(path, {"l": b"1"}))
    (carousel.folder / "raw/l/lost.tar").unlink()
    found = carousel.json("inventory", "index", "/l/*", status=INCOMPLETE)
    (problem,) = found["problems"]
    assert found["bundles"] == 1 and problem.startswith("/l/lost.tar: it was not read")
    assert [it.name for it in carousel.client.ls("/l/kept.tar/")] == ["/l/kept.tar/l"]
    carousel("inventory", "retire", "/l/lost.tar", "--yes")


def test_a_pattern_does_not_pass_over_a_bundle_that_has_gained_a_match(carousel):
    add(carousel, "g/a.tar", lambda path: write_tar(path, {"g1.txt": b"1"}))
    add(carousel, "g/b.tar", lambda path: write_tar(path, {"other": b"0"}))
    carousel("inventory", "index", "/g/*")
    assert carousel.client.get("/g/*/g*.txt", carousel.folder / "gained").done == 1
    write_tar(carousel.folder / "raw/g/b.tar", {"g2.txt": bytes(20_000)}, "a")
    correct(carousel, "/g/b.tar")
    campaign = carousel.campaign("gained", COPY, {"members": "/g/*/g*.txt"})
    assert "'/g/b.tar' has changed" in carousel("submit", campaign, status=BAD_INPUT)
    carousel("inventory", "index", "/g/b.tar")


@pytest.mark.parametrize("size", [20_000, 1])  # the latter fits the padding at the end of the tar
def test_a_redo_does_not_read_a_member_that_its_bundle_has_replaced(carousel, size):
    """The older version is still in the tar, at its old place, and passes its checksum."""
    name, bundle = f"replaced{size}", f"/r/{size}.tar"
    add(carousel, bundle[1:], lambda path: write_tar(path, {"x": b"old"}))
    carousel("inventory", "index", bundle)
    carousel("submit", carousel.campaign(name, COPY, {"members": f"{bundle}/x"}, retries=0))
    carousel("wait", name)
    write_tar(carousel.folder / f"raw{bundle}", {"x": bytes(size)}, "a")
    correct(carousel, bundle)
    carousel("inventory", "index", bundle)
    carousel("redo", name, "--name", f"{name}-2", "--task", 0, "--yes")
    carousel("wait", name, status=HELD)
    assert "the bundle has changed" in carousel("failures", f"{name}-2")
    carousel("cancel", f"{name}-2", "--yes")
    carousel("submit", carousel.campaign(f"{name}-new", COPY, {"members": f"{bundle}/x"}))
    assert results(carousel, f"{name}-new") == {f"{bundle}/x": bytes(size)}


def test_a_changed_bundle_never_gives_wrong_bytes(carousel):
    add(carousel, "c/t.tar", lambda path: write_tar(path, {"old": b"a", "x": b"before"}))
    carousel("inventory", "index", "/c/t.tar")
    write_tar(carousel.folder / "raw/c/t.tar", {"new": b"a", "x": b"BEFORE"})  # of the same size
    carousel("submit", carousel.campaign("stale", COPY, {"members": "/c/t.tar/x"}, retries=0))
    carousel("wait", "stale", status=HELD)
    assert "a member differs from the index" in carousel("failures", "stale")
    carousel("cancel", "stale", "--yes")
    assert "fails the checksum" in carousel("get", "/c/t.tar/x", "--to", "c", status=INCOMPLETE)
    carousel("inventory", "index", "/c/t.tar")
    carousel("submit", carousel.campaign("fresh", COPY, {"members": "/c/*"}))
    assert results(carousel, "fresh") == {"/c/t.tar/new": b"a", "/c/t.tar/x": b"BEFORE"}
    write_tar(carousel.folder / "raw/c/t.tar", {"x": bytes(20_000)})
    carousel("inventory", "scan", "raw/c", "--to", "c.csv")
    carousel("inventory", "correct", "c.csv", "--yes")
    assert "has changed since it was indexed" in carousel("ls", "/c/t.tar/", status=BAD_INPUT)
    carousel("inventory", "index", "/c/t.tar")


def test_an_index_of_zstash_gives_the_latest_version_of_each_file(carousel):
    first, second = contents(10), {"log.txt": b"again"}
    with closing(sqlite3.connect(carousel.folder / "index.db")) as database, database:
        database.execute("create table files (name, size, mtime, md5, tar, offset)")
        for tar, files in (("000000.tar", first), ("000001.tar", second)):
            offsets = add(carousel, f"z/{tar}", lambda path, files=files: write_tar(path, files))
            for name, data in files.items():
                row = name, len(data), 0, hashlib.md5(data).hexdigest(), tar, offsets[name]
                database.execute("insert into files values (?, ?, ?, ?, ?, ?)", row)
    words = "inventory", "add", "--zstash", "index.db", "--under"
    assert "'/y/000000.tar' is not in the inventory" in carousel(
        *words, "/y", status=BAD_INPUT
    ).replace("000001", "000000")
    assert "5 members of 2 bundles" in carousel(*words, "/z/")
    carousel("submit", carousel.campaign("zstash", COPY, {"members": "/z/*"}))
    found = {name.split("/", 3)[3]: data for name, data in results(carousel, "zstash").items()}
    assert found == first | second


@pytest.mark.parametrize("is_retired", [False, True])
def test_a_tar_of_zstash_whose_files_have_all_been_updated_has_no_members(carousel, is_retired):
    folder = f"updated{is_retired}"
    with closing(sqlite3.connect(carousel.folder / f"{folder}.db")) as database:
        database.execute("create table files (name, size, mtime, md5, tar, offset)")
        for tar, data in (("000000.tar", b"old"), ("000001.tar", b"new")):
            add(carousel, f"{folder}/{tar}", lambda path, data=data: write_tar(path, {"x": data}))
            row = "x", len(data), 0, hashlib.md5(data).hexdigest(), tar, 0
            database.execute("insert into files values (?, ?, ?, ?, ?, ?)", row)
            database.commit()
            if is_retired and data == b"new":
                carousel("inventory", "retire", f"/{folder}/000000.tar", "--yes")
            words = "inventory", "add", "--zstash", f"{folder}.db", "--under", f"/{folder}"
            assert "1 member of 1 bundle" in carousel(*words)
    carousel("submit", carousel.campaign(folder, COPY, {"members": f"/{folder}/*.tar/*"}))
    assert results(carousel, folder) == {f"/{folder}/000001.tar/x": b"new"}


@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
def test_the_index_outlasts_a_failover_and_a_restore(tmp_path):
    carousel = Shell(tmp_path)
    (tmp_path / "raw").mkdir()
    write_tar(tmp_path / "raw/t.tar", files := contents(0))
    carousel.init("--archive", "raw", "--coordinators", 3)
    with carousel.cluster() as local:
        carousel("inventory", "scan", "raw")
        carousel("inventory", "index", "/t.tar")
        rows = carousel.json("status")["coordinators"]
        local.kill(leader := next(it["name"] for it in rows if it["role"] == "leader"))
        carousel("backup", "backup.tar")
        local.stop()
        for name in ("c1", "c2", "c3"):
            local.wipe(name)
        carousel("restore", "backup.tar", "--name", leader, "--yes")
        local.start()
        local.wait_ready()
        carousel("get", "/t.tar/log.txt", "--to", "got")
    assert (tmp_path / "got/t.tar/log.txt").read_bytes() == files["log.txt"]
