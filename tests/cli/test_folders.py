"""A folder as one input, on a running cluster."""

import json
import shutil
import subprocess

import pytest

from carousel.client import Client
from tests.support.batch_systems import installed, until
from tests.support.clusters import Shell, write_files
from tests.support.expected_failures import known

BAD_INPUT, HELD = 2, 3
COPY = ["cp", "-r", "{input}", "{output}/copy"]
TREE = {".zattrs": 3, "t/zarr.json": 0, "t/c/0/0": 100_000, "t/c/1/0": 7, "é x/-y": 5, "T/0": 1}


def write_tree(folder, sizes=TREE):
    for name, size in sizes.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes((f"{folder.name}/{name}".encode() * size)[:size])


def tree(folder):
    return {str(x.relative_to(folder)): x.read_bytes() for x in folder.rglob("*") if x.is_file()}


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("folders"))
    shell.raw = raw = shell.folder / "raw"
    for name in "abcdefgh":
        write_tree(raw / f"sim/{name}.zarr")
        (raw / f"sim/{name}.cal").write_text(name)
    write_files(raw / "sim/a.zarr/many", 1_200, 20)
    write_tree(raw / "huge", dict.fromkeys(map(str, range(30)), 50_000))
    write_tree(raw / "one", {"deep/file": 9})
    shell.init("--archive", "raw", "--cap", "700kB", "--coordinators", 1, "--slots", 3)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell("inventory", "scan", "raw")
        yield shell


def copies(carousel, campaign):
    """Return each committed output's tree, by its task's name."""
    carousel.client.fetch(campaign, to := carousel.folder / campaign, overwrite=True)
    return {f"/{it.parent.relative_to(to)}": tree(it) for it in to.rglob("copy")}


def originals(carousel, names):
    return {f"/sim/{it}.zarr": tree(carousel.raw / f"sim/{it}.zarr") for it in names}


def test_each_task_gets_its_tree_through_a_trial_a_restart_and_a_redo(carousel):
    script = "cp -r {input} {output}/copy; cp {input1} {output}/copy/{input_stem}.cal"
    inputs = {"folders": "/sim/*.zarr", "shared": "{input_dir}/{input_stem}.cal"}
    file = carousel.campaign("all", ["bash", "-ec", script], inputs)
    carousel("submit", file, "--first", 2)
    until(lambda: carousel.client.campaign("all").why.limit == "approval", 60)
    assert 2 <= carousel.client.campaign("all").committed < 8
    carousel.local.stop("c1")
    carousel.local.start("c1")
    carousel.local.wait_ready()
    carousel("approve", "all", "--reason", "fine")
    carousel("wait", "all")
    carousel("redo", "all", "--name", "again", "--task", "/sim/a.zarr", "--yes")
    carousel("wait", "all", "again")
    wanted = originals(carousel, "abcdefgh")
    for name, files in wanted.items():
        files[f"{name[5]}.cal"] = name[5].encode()
    assert copies(carousel, "all") == wanted
    row = carousel.client.manifest("all").to_pylist()[0]
    assert (row["inputs"], row["made_by"]) == (["/sim/a.zarr/", "/sim/a.cal"], "again")
    until(lambda: not carousel.staged(), 30)
    step = carousel.campaign(
        "raw", ["cp", "{inputs}", "."], {"outputs_of": "all", "with_raw": True}
    )
    assert "`with_raw` cannot" in carousel("submit", step, status=BAD_INPUT)


def test_a_redo_is_refused_for_a_folder_that_has_gained_a_file(carousel):
    for name in "ab":
        write_tree(carousel.raw / f"grown/{name}", {"0": 1})
    carousel("inventory", "scan", "raw")
    carousel("submit", carousel.campaign("grown", COPY, {"folders": "/grown/*"}), "--wait")
    write_tree(carousel.raw / "grown/a", {"deep/1": 1})
    carousel("inventory", "scan", "raw")
    redo = "redo", "grown", "--name", "grown-2", "--yes"
    assert "has gained '/grown/a/deep/1'" in carousel(*redo, "--revision", 1, status=BAD_INPUT)
    carousel(*redo, "--task", "/grown/b")
    carousel("wait", "grown", "grown-2")


def grow_while_held(carousel, name: str) -> str:
    """Let a folder gain a file while its campaign is held, and return the answer of the scan."""
    write_tree(carousel.raw / name / "a", {"0": 1})
    carousel("inventory", "scan", "raw")
    command = ["bash", "-ec", f"test -e {carousel.raw / name}/a/1; cp -r {{input}} {{output}}/copy"]
    carousel("submit", carousel.campaign(name, command, {"folders": f"/{name}/*"}, retries=0))
    carousel("wait", name, status=HELD)
    write_tree(carousel.raw / name / "a", {"1": 1})
    return carousel("inventory", "scan", "raw")


def test_a_scan_names_a_folder_that_an_unfinished_campaign_reads_without_its_new_file(carousel):
    assert "gained '/told/a/1', which told does not read" in grow_while_held(carousel, "told")
    write_tree(carousel.raw / "told/b", {"0": 1})
    assert "gained" not in carousel("inventory", "scan", "raw")
    carousel("cancel", "told", "--yes")


@known("journal/bugs/folder-gains-a-file-unseen.md")
def test_no_task_commits_without_the_file_that_its_folder_has_gained(carousel):
    grow_while_held(carousel, "late")
    carousel("retry", "late")
    until(lambda: carousel.client.campaign("late").ending, 60)
    assert all(len(files) == 2 for files in copies(carousel, "late").values())


def test_a_table_of_folders_cannot_name_datasets(carousel):
    (carousel.folder / "sets.csv").write_text("task,file,dataset\n/one,/one/,run\n")
    campaign = carousel.campaign("sets", COPY, {"tasks": "sets.csv"})
    assert "cannot have the column 'dataset'" in carousel("submit", campaign, status=BAD_INPUT)


def test_a_remainder_runs_whole_folders(carousel):
    command = ["bash", "-ec", "test {input_name} != b.zarr; cp -r {input} {output}/copy"]
    inputs = {"folders": ["/sim/[bc].zarr", "/none/*"], "shared": "/sim/a.cal"}
    file = carousel.campaign("some", command, inputs, retries=0)
    assert "'/none/*/' is not in the inventory" in carousel("submit", file, status=BAD_INPUT)
    carousel("submit", file, "--skip-unknown")
    carousel("wait", "some", status=HELD)
    step = {"outputs_of": "some", "files": ["copy/.zattrs"]}
    carousel("submit", carousel.campaign("next", ["cp", "{input}", "{output}"], step))
    until(lambda: carousel.client.campaign("next").committed == 1, 60)
    carousel("outputs", "next", "--remainder", "left.csv")
    assert "/sim/b.zarr,/sim/b.zarr/\n" in (carousel.folder / "left.csv").read_text()
    carousel("cancel", "next", "--yes")
    carousel("outputs", "some", "--remainder", "left.csv")
    carousel("cancel", "some", "--yes")
    write_tree(carousel.raw / "none/late")
    carousel("inventory", "scan", "raw")
    carousel("submit", carousel.campaign("rest", COPY, {"tasks": "left.csv"}))
    carousel("wait", "rest")
    late = {"/none/late": tree(carousel.raw / "none/late")}
    assert copies(carousel, "rest") == originals(carousel, "b") | late


def test_map_and_leases_get_the_folder(carousel):
    mapped = carousel.client.map(
        lambda top, cal: (sum(x.is_file() for x in top.rglob("*")), top.name, cal.read_text()),
        folders=["/sim/a.zarr/", "/one"],
        shared="/sim/b.cal",
    )
    wanted = {"/one/": (1, "one", "b"), "/sim/a.zarr/": (1_206, "a.zarr", "b")}
    assert dict(mapped.items(progress=False)) == wanted
    inputs = {"folders": "/sim/[ab].zarr"}
    carousel.client.submit({"name": "lent", "external": True, "inputs": inputs})
    found = {}
    for lease in carousel.client.leases("lent"):
        assert lease.names == [f"{lease.name}/"] and not lease.columns
        found[lease.name] = tree(lease.input)
        assert lease.commit()
    assert found == originals(carousel, "ab")


def test_a_folder_larger_than_the_buffer_is_refused(carousel):
    huge = carousel.campaign("huge", COPY, {"folders": "/huge"})
    refusal = carousel("submit", huge, status=BAD_INPUT)
    assert "task /huge of huge" in refusal and "the whole buffer is 700 kB" in refusal


def test_a_folder_that_has_changed_never_runs_with_its_old_list_of_files(carousel):
    write_tree(store := carousel.raw / "grows/s")
    carousel("inventory", "scan", "raw")
    before = tree(store)
    carousel("submit", carousel.campaign("old", COPY, {"folders": "/grows/*"}, retries=0))
    carousel("wait", "old")
    carousel("redo", "old", "--name", "same", "--task", "/grows/s", "--yes")
    carousel("wait", "same")
    assert copies(carousel, "old") == {"/grows/s": before}
    write_tree(store, {"t/zarr.json": 20})
    carousel("inventory", "scan", "raw/grows", "--to", "grows.csv")
    carousel("inventory", "correct", "grows.csv", "--yes")
    carousel("redo", "old", "--name", "mixed", "--task", "/grows/s", "--yes")
    carousel("wait", "mixed", status=HELD)
    assert "'/grows/s/t/zarr.json' has been corrected" in carousel("failures", "mixed")
    carousel("cancel", "mixed", "--yes")
    write_tree(store, {"t/c/2/0": 4})
    carousel("inventory", "scan", "raw")
    carousel("submit", carousel.campaign("new", COPY, {"folders": "/grows/*"}))
    carousel("wait", "new")
    assert copies(carousel, "new") == {"/grows/s": tree(store)}


WRITE = """
import sys, numpy, xarray
for year in range(4):
    tas = numpy.arange(1_100 * 4.0).reshape(-1, 4) + year
    data, chunks = xarray.Dataset({"tas": (("day", "place"), tas)}), {"tas": {"chunks": (1, 4)}}
    data.to_zarr(f"raw/sim/{year}.zarr", encoding=chunks, zarr_format=2 + year % 2)
"""
MEAN = "import sys, xarray; print(xarray.open_zarr(sys.argv[1]).tas.mean(skipna=False).values)"


@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
def test_xarray_reads_zarr_stores_through_a_failover_and_a_restore(tmp_path):
    carousel, python = Shell(tmp_path), str(installed("snakemake").with_name("python"))
    if subprocess.run([python, "-c", "import xarray, zarr"], capture_output=True).returncode:
        pytest.skip("xarray and zarr are not installed beside Snakemake")
    subprocess.run([python, "-W", "ignore", "-c", WRITE], cwd=tmp_path, check=True)
    carousel.init("--archive", "raw", "--cap", "90kB", "--coordinators", 3, "--slots", 2)
    command = [python, "-c", MEAN, "{input}", ">", "mean"]
    with carousel.cluster() as local, Client(carousel.site) as client:
        carousel("inventory", "scan", "raw")
        carousel("submit", carousel.campaign("means", command, {"folders": "*.zarr"}), "--first", 2)
        until(lambda: client.campaign("means").why.limit == "approval", 120)
        carousel("approve", "means", "--reason", "fine")
        rows = carousel.json("status")["coordinators"]
        local.kill(leader := next(it["name"] for it in rows if it["role"] == "leader"))
        carousel("wait", "means")
        carousel("backup", "backup.tar")
        local.stop()
        for name in ("c1", "c2", "c3"):
            local.wipe(name)
        carousel("restore", "backup.tar", "--name", leader, "--yes")
        local.start()
        local.wait_ready()
        carousel("redo", "means", "--name", "again", "--task", "/sim/1.zarr", "--yes")
        carousel("wait", "again")
        carousel("outputs", "means", "--fetch", "got")
    means = [json.loads(it.read_text()) for it in sorted(tmp_path.glob("got/sim/*/mean"))]
    assert means == [2_199.5 + year for year in range(4)]
