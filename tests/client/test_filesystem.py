"""fsspec, xarray and Snakemake read simulated tape through a buffer of a tenth of the files."""

import hashlib
import os
import pickle
import random
import subprocess
import sys
from pathlib import Path

import fsspec
import pytest
from scipy.io import netcdf_file

from carousel.client import Client
from carousel.client.filesystem import CarouselFileSystem
from carousel.errors import Unavailable
from carousel.protocol.commands import Limit
from carousel.protocol.status import CampaignQuery
from tests.support.batch_systems import until, users_python
from tests.support.clusters import Shell

DAYS, CELLS = 120, 20_000
SNAKEFILE = """
import random
days = random.Random(1).sample(range({days}), {days})

rule all:
    input: expand("sums/{{day:03d}}.txt", day=days)
    output: "all.txt"
    shell: "cat {{input}} | sort > {{output}}"

rule sum:
    input: "nc/tas_{{day}}.nc", "salt.txt"
    output: "sums/{{day}}.txt"
    shell: "cat {{input}} | sha256sum | cut -c-64 > {{output}}"
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("filesystem"))
    (folder := shell.folder / "raw/nc").mkdir(parents=True)
    for day in range(DAYS):
        with netcdf_file(folder / f"tas_{day:03d}.nc", "w") as file:
            file.createDimension("day", 1)
            file.createDimension("cell", CELLS)
            file.createVariable("day", "i", ["day"])[:] = day
            file.createVariable("tas", "f", ["day", "cell"])[:] = day
    (shell.folder / "raw/gone.txt").write_text("gone")
    shell.init("--coordinators", 3, "--slots", 1, "--cap", "1MB", "--time-scale", 500)
    with shell.cluster() as shell.local, Client(shell.site) as shell.operator:
        listed = shell.json("library", "ingest", "raw", "--cartridge-size", "1MB")["inventory"]
        shell("inventory", "add", listed)
        shell.operator.issue_token("ann", "owner", shell.folder / "ann")
        yield shell


@pytest.fixture
def carousel(cluster, monkeypatch, tmp_path):
    """Each test has a cache of its own, and `requests` gives the sizes of its own requests."""
    fsspec.register_implementation("carousel", CarouselFileSystem, clobber=True)
    monkeypatch.setenv("CAROUSEL_CLUSTER", str(cluster.folder / "ann"))
    monkeypatch.setitem(fsspec.config.conf, "carousel", {"cache": str(tmp_path / "cache")})
    before = len(cluster.operator.campaigns())
    cluster.requests = lambda: [it.tasks for it in cluster.operator.campaigns()[before:]]
    return cluster


def raw(carousel, day):
    return (carousel.folder / f"raw/nc/tas_{day:03d}.nc").read_bytes()


def kill_the_leader(carousel):
    members = carousel.operator.status().coordinators
    carousel.local.kill(leader := next(it.name for it in members if it.role == "leader"))
    carousel.local.start(leader)


def start_and_kill_the_leader_half_way(carousel, words, **keys):
    process = subprocess.Popen(words, stdout=subprocess.PIPE, text=True, **keys)
    unfinished = CampaignQuery(state="unfinished")
    until(lambda: any(it.committed > 10 for it in carousel.operator.campaigns(unfinished)), 120)
    kill_the_leader(carousel)
    output = process.communicate()[0]
    assert process.returncode == 0
    return output


def snakemake(*words):
    return users_python("-m", "snakemake", "--cores", "2", "--quiet", *words)


def test_looking_recalls_nothing(carousel):
    fs = fsspec.filesystem("carousel")
    assert fs.ls("/", detail=False) == ["/raw"] and fs.isdir("/raw/nc") and not fs.exists("/no/x")
    assert fs.glob("/*/*/tas_00[01].nc") == ["/raw/nc/tas_000.nc", "/raw/nc/tas_001.nc"]
    assert fs.glob("/raw/*.nc") == [] and len(fs.find("/raw")) == DAYS + 1
    assert fs.size("carousel:///raw/nc/tas_000.nc") == len(raw(carousel, 0))
    with pytest.raises(FileNotFoundError):
        fs.open("/raw/none")
    with pytest.raises(IsADirectoryError):
        fs.open("/raw/nc")
    with pytest.raises(PermissionError):
        fs.open("/raw/new", "wb")
    assert carousel.requests() == []


def test_an_outage_does_not_pass_for_a_missing_file(carousel, monkeypatch):
    def refuse(*_):
        raise Unavailable("no leader")

    monkeypatch.setattr("carousel.client.file_cache.FileCache.ls", refuse)
    with pytest.raises(Unavailable):
        fsspec.filesystem("carousel").exists("/raw/gone.txt")


def test_files_that_are_named_together_are_one_request(carousel, tmp_path):
    fs, name = fsspec.filesystem("carousel"), "/raw/nc/tas_{:03d}.nc".format
    assert fs.cat("/raw/nc/tas_00[0-2].nc") == {name(n): raw(carousel, n) for n in range(3)}
    assert fs.cat_ranges([name(3), name(4)], 0, 3) == [b"CDF"] * 2
    fs.get("/raw/nc/tas_00[4-8].nc", f"{tmp_path}/")
    assert (tmp_path / "tas_008.nc").read_bytes() == raw(carousel, 8)
    with fsspec.open_files([f"carousel://{name(n)}" for n in (10, 11, 0)]) as files:
        assert files[1].read() == raw(carousel, 11)
    for day, file in enumerate(fsspec.open_files("carousel:///raw/nc/tas_02*"), 20):
        with pickle.loads(pickle.dumps(file)) as opened:
            assert opened.read() == raw(carousel, day)
    paths = fsspec.open_local("carousel:///raw/nc/tas_03*")
    assert Path(paths[9]).read_bytes() == raw(carousel, 39)
    assert carousel.requests() == [3, 2, 4, 2, 10, 10]


def test_shuffled_names_are_read_once_each_and_several_to_a_mount(carousel):
    """The buffer holds one of ten cartridges, and the files take about 12 mounts here. In the
    order of the names, six files in ten would find their cartridge in none of the four drives.
    """
    names = [f"/raw/nc/tas_{day:03d}.nc" for day in random.Random(1).sample(range(DAYS), DAYS)]
    fs, before = fsspec.filesystem("carousel"), carousel.operator.status().tape
    fs.order(names)
    assert all(fs.cat_file(name, 0, 3) == b"CDF" for name in names)
    after = carousel.operator.status().tape
    assert after.read_files - before.read_files == DAYS
    assert after.mounts - before.mounts < 0.4 * DAYS


def test_a_get_shares_its_reads_with_a_campaign(carousel, tmp_path):
    operator, fs = carousel.operator, fsspec.filesystem("carousel")
    operator.command(Limit(drives=0))
    before, inputs = operator.status().tape.read_files, {"files": "/raw/nc/tas_04[0-3].nc"}
    operator.submit({"name": "other", "script": "wc {input} > {output}/n", "inputs": inputs})
    fs.order(inputs["files"])
    until(lambda: carousel.requests() == [4, 4])
    operator.command(Limit(lift=True))
    assert len(fs.cat(inputs["files"])) == operator.wait(["other"])[0].committed == 4
    assert operator.status().tape.read_files - before == 4


def test_xarray_opens_ten_buffers_as_one_request_through_a_failover(carousel, tmp_path):
    if subprocess.run(users_python("-c", "import xarray, dask"), capture_output=True).returncode:
        pytest.skip("xarray and dask are not installed beside Snakemake")
    program = (
        "import fsspec, xarray as xr\n"
        "data = xr.open_mfdataset(fsspec.open_files('carousel:///raw/nc/tas_*.nc'))\n"
        "print(float(data.tas.astype(float).mean()))"
    )
    words, env = users_python("-c", program), os.environ | {"TMPDIR": str(tmp_path)}
    assert float(start_and_kill_the_leader_half_way(carousel, words, env=env)) == (DAYS - 1) / 2
    assert carousel.requests() == [DAYS] and list(tmp_path.iterdir()) == []


def test_a_program_that_ends_early_cancels_its_request(carousel):
    program = (
        "from carousel.client.filesystem import CarouselFileSystem\n"
        "CarouselFileSystem(pattern='/raw/nc/*').open('/raw/nc/tas_000.nc')"
    )
    assert subprocess.run([sys.executable, "-c", program], capture_output=True).stderr == b""
    assert carousel.operator.campaigns(CampaignQuery(state="unfinished")) == []


def test_an_unchanged_snakefile_is_one_request_through_a_failover(carousel, tmp_path):
    (tmp_path / "Snakefile").write_text(SNAKEFILE.format(days=DAYS))
    (tmp_path / "salt.txt").write_text("salt")
    words = snakemake("--default-storage-provider", "carousel", "--storage-carousel-folder", "/raw")
    start_and_kill_the_leader_half_way(carousel, words, cwd=tmp_path)
    sums = [hashlib.sha256(raw(carousel, day) + b"salt").hexdigest() for day in range(DAYS)]
    assert (tmp_path / "all.txt").read_text().split() == sorted(sums)
    assert carousel.requests() == [DAYS] and (tmp_path / "salt.txt").read_text() == "salt"

    for name in ("all.txt", "sums/007.txt", "sums/050.txt", "sums/111.txt"):
        (tmp_path / name).unlink()
    subprocess.run(words, cwd=tmp_path, check=True)
    assert (tmp_path / "all.txt").read_text().split() == sorted(sums)
    assert carousel.requests() == [DAYS, 3]


def test_a_snakefile_may_name_and_list_the_archives_files(carousel, tmp_path):
    (tmp_path / "Snakefile").write_text(
        'pattern = storage.carousel("carousel:///raw/nc/tas_11{n}.nc")\n'
        "rule all:\n"
        '    input: storage.carousel(expand("carousel:///raw/nc/tas_11{n}.nc", '
        "n=sorted(glob_wildcards(pattern).n)))\n"
        '    output: "all.nc"\n'
        '    shell: "cat {input} > {output}"\n'
    )
    subprocess.run(snakemake(), cwd=tmp_path, check=True)
    assert (tmp_path / "all.nc").read_bytes() == b"".join(raw(carousel, 110 + n) for n in range(10))
    assert carousel.requests() == [10]


def test_snakemake_reads_a_kept_copy_only_while_the_inventory_has_its_bytes(tmp_path):
    carousel, work = Shell(tmp_path), tmp_path / "work"
    for folder in (tmp_path / "raw", work):
        folder.mkdir()
    for name in "ab":
        (tmp_path / "raw" / name).write_text("old ")
    (work / "Snakefile").write_text(
        'rule both:\n    input: "a", "b"\n    output: "both"\n    shell: "cat {input} > {output}"\n'
    )
    words = snakemake("--default-storage-provider", "carousel", "--keep-storage-local-copies")
    words += ["--storage-carousel-cluster", tmp_path / "cluster", "--forcerun", "both"]
    carousel.init("--archive", "raw", "--coordinators", 1, "--slots", 1)
    with carousel.cluster(), Client(carousel.site) as client:
        carousel("inventory", "scan", "raw")
        subprocess.run(words, cwd=work, check=True)
        (tmp_path / "raw/b").write_text("newer")
        carousel("inventory", "scan", "raw", "--to", "now.csv")
        carousel("inventory", "correct", "now.csv", "--yes")
        subprocess.run(words, cwd=work, check=True)
        assert (work / "both").read_text() == "old newer"
        assert [it.tasks for it in client.campaigns()] == [2, 1]


LAZY = """
import io, os, sys, xarray
from carousel.client import mapped_task
xarray.Dataset({"tas": ("day", [1.0, 2.0])}).to_netcdf("a.nc")
with xarray.open_dataset("a.nc") as data:
    mapped_task.write({"lazy": data.tas}, result := io.BytesIO(), is_result=True)
os.unlink("a.nc")
print(float(mapped_task.Reader(io.BytesIO(result.getvalue())).load()["lazy"].sum()))
"""


def test_a_lazy_result_of_xarray_outlasts_the_tasks_input(tmp_path):
    if subprocess.run(users_python("-c", "import xarray"), capture_output=True).returncode:
        pytest.skip("xarray is not installed beside Snakemake")
    done = subprocess.run(users_python("-c", LAZY), cwd=tmp_path, capture_output=True, text=True)
    assert done.stdout == "3.0\n", done.stderr
