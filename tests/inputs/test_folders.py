"""Which folders become tasks, and where a worker puts their files."""

import msgspec
import polars as pl
import pyarrow as pa
import pytest

from carousel.errors import BadInput
from carousel.inputs import campaign, folders
from carousel.inputs.archive import Archive
from carousel.inputs.resolve import resolve, resolve_parts
from carousel.net.wire import FULL_FRAME_BYTES, MAX_FRAME_BYTES
from carousel.protocol import folders as protocol
from carousel.protocol.template import Template
from carousel.protocol.worker import Assign, Attempt, Input
from carousel.worker.inputs import require_whole
from carousel.worker.outcomes import NoResult
from tests.support.campaign_files import archive

NAMES = [
    *("/s/a.zarr/t/0", "/s/a.zarr/z.json", "/s/a.zarr/in.zarr/x", "/s/a.zarr.txt", "/s/a.cal"),
    *("/s/old/b.zarr/0", "/s/c[1].zarr/0", "/s/c1.zarr/0", "/s/file.zarr"),
]
A = ["/s/a.zarr/z.json", "/s/a.zarr/in.zarr/x", "/s/a.zarr/t/0"]


def inventory(names):
    return archive([(name, "T", 1, "all", -1) for name in names])


def selection(**inputs):
    return campaign.read({"name": "c", "command": ["true"], "inputs": inputs})[1]


def tasks(names=NAMES, skip=False, **inputs):
    found = resolve(selection(**inputs), inventory(names), skip).tasks.to_pylist()
    return {row["task"]: [names[file] for file in row["files"]] for row in found}


def test_a_pattern_takes_the_outermost_folders_and_each_once():
    found = tasks(folders=["/s/*.zarr", "/s/a.*", "/s/a.zarr/"])
    assert list(found) == ["/s/a.zarr", "/s/c1.zarr", "/s/c[1].zarr", "/s/old/b.zarr"]
    assert found["/s/a.zarr"] == A
    assert list(tasks(folders="/s/*/*")) == ["/s/a.zarr/in.zarr", "/s/a.zarr/t", "/s/old/b.zarr"]
    assert list(tasks(folders="/s/c[1].zarr")) == ["/s/c[1].zarr"]


def test_many_whole_names_are_no_patterns():
    names = [f"/d{number}/[x]/f" for number in range(300)]
    assert len(tasks(names, folders=[name[:-2] for name in names[:200]])) == 200


def test_a_folder_that_lacks_a_shared_file_is_left_out_whole():
    inputs = {"folders": "/s/*.zarr", "shared": ["{input_dir}/{input_stem}.cal", "/s/file.zarr"]}
    assert not tasks(**inputs)
    assert tasks(skip=True, **inputs) == {"/s/a.zarr": [*A, "/s/a.cal", "/s/file.zarr"]}
    skipped = resolve(selection(**inputs), inventory(NAMES), True).skipped
    assert skipped["inputs"].to_pylist() == [["/s/c1.zarr/"], ["/s/c[1].zarr/"], ["/s/old/b.zarr/"]]


@pytest.mark.parametrize(
    ("inputs", "cause"),
    [
        ({"folders": ["/s/*.zarr", "*/in.zarr"]}, "'/s/a.zarr/in.zarr' lies in '/s/a.zarr'"),
        ({"folders": "/s/a.zarr", "shared": "/s/a.zarr/t/0"}, "would get a file twice"),
        ({"folders": "/s/file.zarr"}, "'/s/file.zarr/' is not in the inventory"),
        ({"folders": "/s/a.zarr", "open": True}, "does not go with 'folders'"),
        ({"folders": "/s/a.zarr", "files_per_task": 2}, "does not go with 'folders'"),
        ({"files": "/s/*", "optional_files": ["*"]}, "goes only with"),
    ],
)
def test_a_selection_that_cannot_work_is_refused(inputs, cause):
    with pytest.raises(BadInput, match=cause):
        tasks(skip=True, **inputs)


@pytest.mark.parametrize("name", ["../x", "a/../../x", "./x", "a//x", "a/", "x" * 256, "f/below"])
def test_a_name_that_no_tree_can_hold_is_refused(name):
    with pytest.raises(BadInput, match=r"cannot be a file in|both a file and a folder"):
        tasks(["/d/f", f"/d/{name}"], folders="/d")


@pytest.mark.parametrize("limit", ["MAX_FILES", "MAX_NAMES_BYTES"])
def test_a_folder_over_a_limit_is_refused(monkeypatch, limit):
    monkeypatch.setattr(folders, limit, 2)
    with pytest.raises(BadInput, match="has 3 files, with 48 bytes of names"):
        tasks(folders="/s/a.zarr")


def test_a_folder_with_a_retired_file_runs_only_if_that_is_optional():
    table = inventory(NAMES)
    gone = pl.DataFrame(table.slice(0, 1)).with_columns(id=pl.lit(0, pl.Int32), retired=True)
    known = Archive.of(table, gone.to_arrow(compat_level=pl.CompatLevel.oldest()))

    def run(skip, **more):
        return resolve_parts(iter([selection(folders="/s/[ac]*.zarr", **more)]), known, skip)

    with pytest.raises(BadInput, match=r"lacks '/s/a\.zarr/t/0', which is retired"):
        run(False)
    assert run(True).skipped["task"] == pa.chunked_array([["/s/a.zarr"]], pa.large_string())
    assert run(False, optional_files=["*/t/0"]).tasks["files"][0].as_py() == [1, 2]


def attempt(*names):
    inputs = [Input(2**31, 2**62, "n" * 64, 2**40, path=name, edition=2**62) for name in names]
    return Attempt(1, 1, 1, 1, 0, inputs, "/s/a.zarr", fields={protocol.FIELD: ""})


def test_a_worker_keeps_the_tree_and_follows_no_name_out_of_it(tmp_path):
    template, top = Template(["true"], []), f"{tmp_path}/in/0/a.zarr"
    paths, given = protocol.input_paths(template, str(tmp_path), attempt(*A, "/s/a.cal"))
    assert given == [top, f"{tmp_path}/in/0/a.cal"]
    assert paths == [f"{top}/z.json", f"{top}/in.zarr/x", f"{top}/t/0", given[1]]
    with pytest.raises(NoResult, match="not whole"):
        require_whole(given, paths)
    with pytest.raises(BadInput, match="lead out"):
        protocol.input_paths(template, "", attempt("/s/a.zarr/../../x"))


def test_the_largest_attempt_fits_a_frame():
    name = "x" * (protocol.MAX_NAMES_BYTES // protocol.MAX_FILES)
    largest = attempt(*[name] * protocol.MAX_FILES, *["x" * 4_096] * 999)
    assert len(msgspec.msgpack.encode([Assign([largest])])) < MAX_FRAME_BYTES - FULL_FRAME_BYTES
