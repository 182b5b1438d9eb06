"""Shared inputs that depend on a task's own, and the further tasks of an open campaign."""

from functools import partial
from pathlib import PurePosixPath

import numpy as np
import polars as pl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import Patterns
from carousel.errors import BadInput
from carousel.inputs import campaign, companions, matching
from carousel.inputs.archive import Archive
from carousel.inputs.archive.segment import Segment
from carousel.inputs.resolve import TASKS_SCHEMA, describe_unknown, further, resolve
from tests.support.campaign_files import TOP, archive

NAMES = [
    *("/n1/a.fits", "/n1/a.hdr", "/n1/b.fits", "/n1/b.hdr", "/n1/calib.fits"),
    *("/n2/c.fits", "/n2/calib.fits", "/n3/d.fits", "/bias"),
]
CALIB = 'shared = "{input_dir}/calib.fits"'


def inventory(names):
    return archive([(name, "T", 1, "all", -1) for name in names])


def inputs(tasks, names=NAMES):
    return [" ".join(names[file] for file in files) for files in tasks["files"].to_pylist()]


@pytest.fixture
def run(tmp_path):
    def run(keys, listed="", skip=False):
        (tmp_path / "in.txt").write_text(listed)
        (tmp_path / "c.toml").write_text(f"{TOP}[inputs]\n{keys}")
        return resolve(campaign.read(tmp_path / "c.toml")[1], inventory(NAMES), skip)

    return run


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        (
            f'files = "/n[12]/*.fits"\n{CALIB}',
            ["/n1/a.fits /n1/calib.fits", "/n1/b.fits /n1/calib.fits", "/n2/c.fits /n2/calib.fits"],
        ),
        (
            f'files = "/n[12]/*.fits"\nfiles_per_task = 5\n{CALIB}',
            ["/n1/a.fits /n1/b.fits /n1/calib.fits", "/n2/c.fits /n2/calib.fits"],
        ),
        (
            'files = "/n1/?.*"\nfiles_per_task = 2\n'
            'shared = ["/bias", "{input_dir}/{input_stem}.hdr", "{input_dir}/../n2/calib.fits"]',
            ["/n1/a.fits /n1/b.fits /bias /n1/a.hdr /n1/b.hdr /n2/calib.fits"],
        ),
        (
            f'tasks = "in.txt"\n{CALIB}',
            ["/n2/c.fits /n1/a.fits /n2/calib.fits /n1/calib.fits", "/n1/calib.fits"],
        ),
    ],
)
def test_each_task_gets_the_companions_of_its_own_files(run, keys, expected):
    table = "task,file\nx,/n2/c.fits\ny,/n1/calib.fits\nx,/n1/a.fits"
    assert inputs(run(keys, table).tasks) == expected


@pytest.mark.parametrize(
    ("keys", "task"), [('list = "in.txt"', "skipped:/n3/d.fits"), ('tasks = "in.txt"', "y")]
)
def test_a_file_without_its_companion_is_refused_or_in_the_books(run, keys, task):
    listed = "task,file\nx,/n1/a.fits\ny,/n3/d.fits" if task == "y" else "/n1/a.fits\n/n3/d.fits"
    refused, skipped = (run(f"{keys}\n{CALIB}", listed, skip) for skip in (False, True))
    assert not len(refused.tasks)
    assert "c.toml, line 5: '/n3/calib.fits' is not in" in describe_unknown(refused.unknown)
    assert inputs(skipped.tasks) == ["/n1/a.fits /n1/calib.fits"]
    books = pl.DataFrame(skipped.skipped)["task", "name", "inputs"].rows()
    assert books == [(task, "/n3/calib.fits", ["/n3/d.fits", "/n3/calib.fits"])]


def test_a_misspelt_placeholder_is_named(run):
    with pytest.raises(BadInput, match=r"line 5: .*the placeholders are \{input_dir}"):
        run('files = "*"\nshared = "{inputdir}/calib.fits"')


@settings(max_examples=60, deadline=None, derandomize=True, database=None)
@given(st.permutations(NAMES), st.lists(st.integers(0, len(NAMES))), st.integers(1, 3))
def test_in_whatever_order_files_arrive_each_is_taken_in_once(names, cuts, per_task):
    patterns = Patterns("files", ["/n*.fits"], per_task, None, ["{input_dir}/calib.fits"])
    listed, known, since = TaskBatch(TASKS_SCHEMA.empty_table()), Archive(), None
    for cut in sorted([*cuts, len(names)]):
        known = known.plus([Segment(partial(inventory, names[len(known) : cut]))])
        piece = further(patterns, known, listed.inputs, since)
        listed = listed.plus(TaskBatch(piece.tasks))
        since = since if len(piece.unknown) else known.version
    tasks = listed.table(np.arange(listed.count))
    assert tasks["task"].to_pylist() == [str(number) for number in range(len(tasks))]
    own = []
    for *files, calib in map(str.split, inputs(tasks, names)):
        assert {str(PurePosixPath(file).with_name("calib.fits")) for file in files} == {calib}
        own += files
    assert sorted(own) == ["/n1/a.fits", "/n1/b.fits", "/n2/c.fits"]


def test_a_folders_companion_is_looked_up_once_for_its_files_in_a_part(monkeypatch):
    names = [f"/n{n // 50}/{n % 50 or 'calib'}.fits" for n in range(200)]
    asked, by_path = [], matching.by_path
    monkeypatch.setattr(companions, "PART_FILES", 120)
    monkeypatch.setattr(matching, "by_path", lambda *it: asked.extend(it[0]) or by_path(*it))
    own = np.arange(200, dtype=np.int32)
    found = companions.Companions(["{input_dir}/calib.fits"], own, Archive.of(inventory(names)))
    assert np.flatnonzero(found.changes(own)).tolist() == [50, 100, 150]
    assert np.flatnonzero(found.are_companions(own)).tolist() == [0, 50, 100, 150]
    assert len(asked) == 5
