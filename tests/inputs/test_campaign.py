import datetime as dt
import io

import polars as pl
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from carousel.coordinator import tables
from carousel.errors import BadInput, VersionMismatch
from carousel.inputs import campaign, lookup, selection
from carousel.inputs.archive import Archive
from carousel.inputs.resolve import describe_unknown, in_full, resolve, resolve_parts
from carousel.inputs.sample import sample
from tests.support.campaign_files import ALL, TOP, archive

ARCHIVE = archive(
    [
        ("/r1/b.dat", "T1", 20, "run1", 0x0B),
        ("/r1/a.dat", "T1", 10, "run1", 0x0A),
        ("/r1/c.dat", "T1", 50, "run1", -1),
        ("/r2/d.dat", "T2", 10, "run2", -1),
        ("/r2/c.dat", "T2", 10, "run2", -1),
        ("/cal/x[1].fits", "T3", 1, "calib", -1),
        ("/user/jdoe/07/7c/test.file.1", "T3", 1, "", -1),
    ]
)


@pytest.fixture
def read(tmp_path):
    def read(text, listed="", **options):
        (tmp_path / "in.txt").write_bytes(listed.encode())
        (tmp_path / "c.toml").write_bytes(text.encode())
        return campaign.read(tmp_path / "c.toml", **options)

    return read


@pytest.fixture(params=[tables.UPLOAD_PART_ROWS, 1])
def run(read, request, monkeypatch):
    monkeypatch.setattr(tables, "UPLOAD_PART_ROWS", request.param)

    def run(inputs, listed="", skip=False):
        upload = io.BytesIO()
        pq.write_table(read(f"{TOP}[inputs]\n{inputs}\n", listed)[1], upload)
        return in_full(resolve_parts(tables.upload_parts(upload), Archive.of(ARCHIVE), skip))

    return run


def files_of(resolved):
    return resolved.tasks["files"].to_pylist()


def test_units_dates_and_relative_folders(read, tmp_path):
    extra = 'time_limit = "1.5 h"\nmemory = "2GiB"\nscratch = "1.1 GB"\ndeadline = 2027-03-15\n'
    text = "\ufeff" + (TOP + extra + ALL + '[destination]\nurl = "out"\n').replace("\n", "\r\n")
    spec, _ = read(text)
    assert (spec.time_limit_s, spec.memory_bytes, spec.scratch_bytes) == (5400, 2**31, 11 * 10**8)
    assert spec.deadline == dt.datetime(2027, 3, 16, tzinfo=dt.UTC).timestamp()
    assert spec.destination.url == str(tmp_path.resolve() / "out")
    spec, _ = read(TOP + "deadline = 2027-03-15T12:00:00+02:00\n" + ALL)
    assert spec.deadline == dt.datetime(2027, 3, 15, 10, tzinfo=dt.UTC).timestamp()


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (TOP + "# retrys = 1\nretrys = 2\n" + ALL, "c.toml, line 4: .*did you mean 'retries'"),
        (TOP + ALL + "file_per_task = 2\n", r"line 5: .* in \[inputs\]; .*'files_per_task'"),
        (TOP + ALL + 'name = "x"\n', "line 5: 'name' belongs above"),
        (TOP + ALL + '[destination]\nurl = "a"\ndorp = true\n', "line 7: unknown key 'dorp'"),
        (TOP + ALL + '[destination]\nurl = "a"\npath = "{tsk}"\n', "line 5: .* has {tsk}"),
        (TOP + 'retries = "3"\n' + ALL, "line 3: retries: Expected `int`, got `str`"),
        (TOP + "memory = 2000\n" + ALL, "line 3: memory needs a unit"),
        (TOP + 'estimate = "0 s"\n' + ALL, "line 3: estimate: Expected `float` > 0"),
        (TOP + 'deadline = "01/02/2027"\n' + ALL, "line 3: deadline: .* is not a date"),
        (TOP + "deadline = 20270315\n" + ALL, "line 3: deadline: .* is not a date"),
        (TOP + 'pools = ["gird"]\n' + ALL, "line 3: unknown pool 'gird'; the site has grid"),
        (TOP + 'required_outputs = ["../x"]\n' + ALL, "line 3: .* inside the output folder"),
        ('name = "a b"\ncommand = ["x"]\n' + ALL, "line 1: name 'a b' must be"),
        ('name = "a"\ncommand = "gzip -9"\n' + ALL, "line 2: .* write it as a list"),
        ('name = "a"\n' + ALL, "c.toml: missing key `command`"),
        ('name = "a\n', "not valid TOML.*line 1"),
        ("script = wc -l\n", "not valid TOML.*line 1.*text needs quotes"),
        (TOP, r"missing table \[inputs\]"),
        (TOP + ALL + 'list = "in.txt"\n', "line 5: .* exactly one of"),
        (TOP + ALL + "files_per_task = 1001\n", "line 5: inputs.files_per_task: .* <= 1000"),
        (TOP + '[inputs]\nlist = "no.txt"\n', "line 4: there is no file"),
        (TOP + '[inputs]\nlist = "in.txt"\n', "in.txt: the list is empty"),
        (TOP + '[inputs]\nlist = "in.txt"\npath = "/{scope}/{name}"\n', "line 5: path must"),
    ],
)
def test_a_bad_campaign_is_refused_with_its_line(read, text, message):
    with pytest.raises(BadInput, match=message):
        read(text, pools=["grid"])


@pytest.mark.parametrize(
    ("inputs", "listed"),
    [
        ('list = "in.txt"', "/r1/a.dat\n/r1/b.dat"),
        ('list = "in.txt"', '\ufeff# mine\r\n\r\n /r1/a.dat \r\n"/r1/b.dat"\r\n/r1/a.dat\r\n'),
        ('list = "in.txt"', "davs://tape.example.org:2880/r1/a.dat\nroot://tape//r1/b.dat\n"),
        ('list = "in.txt"\npath = "/r1/{name}"', "a.dat\n/b.dat\n"),
        ('dirac = "in.txt"', "LFN:/r1/a.dat\nlfn:/r1/b.dat\n"),
        ('rucio = "in.txt"', "r1:a.dat\nr1:b.dat\n"),
        ('rucio = "in.txt"', "r1:a.dat;;a;10;None;\r\n;;;;;\r\nr1:b.dat;;b;20;None;\r\n"),
        ('rucio = "in.txt"', "r1:a.dat,(None),0000000a,10,None\nr1:b.dat,(None),None,20,None\n"),
        ('rucio = "in.txt"\npath = "/{scope}/{name}"', "r1:a.dat\nr1:b.dat\n"),
        ('tasks = "in.txt"', "Task;File;seconds\n0;/r1/a.dat;1,5\n1;/r1/b.dat;2\n0;/r1/a.dat;1\n"),
    ],
)
def test_the_same_inputs_give_identical_tables(run, inputs, listed):
    resolved = run(inputs, listed)
    assert resolved.tasks.to_pydict() == {"task": ["0", "1"], "files": [[1], [0]]}
    assert resolved.tasks.equals(run('list = "in.txt"', "/r1/a.dat\n/r1/b.dat\n").tasks)
    assert resolved.unknown.num_rows == 0


@pytest.mark.parametrize(
    ("inputs", "expected"),
    [
        ('datasets = ["run*"]', [[0], [1], [2], [3], [4]]),
        ('datasets = "run[12]"\nfiles_per_task = 2', [[1, 0], [2], [4, 3]]),
        ('files = ["/r?/*.dat"]\nfiles_per_task = 2', [[1, 0], [2, 4], [3]]),
        ('files = ["/r?/*.dat"]\nbytes_per_task = "30 B"', [[1, 0], [2], [4, 3]]),
        ('files = ["/r1/*"]\nbytes_per_task = "1 kB"\nfiles_per_task = 2', [[1, 0], [2]]),
        ('files = ["/cal/x[1].fits"]', [[5]]),
        ('datasets = ["run2", "calib"]\nshared = ["/cal/x[1].fits"]', [[3, 5], [4, 5]]),
    ],
)
def test_patterns_and_grouping(run, inputs, expected):
    assert files_of(run(inputs)) == expected


def test_rucio_default_folders(run):
    inputs = 'rucio = "in.txt"\npath = "/user/jdoe/{hash}/{name}"'
    assert files_of(run(inputs, "user.jdoe:test.file.1\n")) == [[6]]


@pytest.mark.parametrize(
    ("listed", "message"),
    [
        ("r1:a.dat,(None),0000000a,10.000 B,None", "line 1: size '10.000 B' is rounded.*--robot"),
        ("\nr1:a.dat,(None),0000000a,11,None", "line 2: 'a.dat' has size 11 here, but 10"),
        ("r1:a.dat,(None),0000000b,10,None", "line 1: .* 0000000b here, but 0000000a"),
        ("r1:c.dat", "line 1: several files are called 'c.dat'"),
        ("+------+\n| SCOPE:NAME |", "line 1: .* is not a line of `rucio"),
    ],
)
def test_a_bad_rucio_listing_is_refused(run, listed, message):
    with pytest.raises(BadInput, match=message):
        run('rucio = "in.txt"', listed)


def test_a_campaign_file_named_without_its_suffix_is_pointed_out(tmp_path):
    (tmp_path / "c.toml").write_text(TOP + ALL)
    with pytest.raises(BadInput, match=r"there is no file .*/c; did you mean .*/c\.toml"):
        campaign.read(tmp_path / "c")


def test_all_unknown_inputs_are_returned_and_can_be_skipped(run):
    inputs, listed = 'list = "in.txt"\nfiles_per_task = 2', "/x\n/r1/a.dat\n\n/y\n/x\n/r1/b.dat\n"
    refused, skipped = run(inputs, listed), run(inputs, listed, skip=True)
    assert refused.tasks.num_rows == 0
    assert pl.DataFrame(refused.unknown)["name", "line"].rows() == [("/x", 1), ("/y", 4)]
    assert "in.txt, line 1: '/x' is not in the inventory" in describe_unknown(refused.unknown)
    assert "`carousel ls` shows the inventory's names" in describe_unknown(refused.unknown)
    assert files_of(skipped) == [[1, 0]]
    assert skipped.unknown.equals(refused.unknown)
    assert run('datasets = ["run1", "rnu*"]').unknown["name"].to_pylist() == ["rnu*"]
    with pytest.raises(BadInput, match="no task is left"):
        run(inputs, "/x\n", skip=True)
    with pytest.raises(BadInput, match="line 5: shared file '/x' is not in the inventory"):
        run('files = ["*"]\nshared = ["/x"]', skip=True)


def test_a_selection_of_another_version_is_refused(read):
    _, chosen = read(TOP + ALL)
    metadata = chosen.schema.metadata | {b"carousel.selection.version": b"2"}
    with pytest.raises(VersionMismatch):
        resolve(chosen.replace_schema_metadata(metadata), ARCHIVE, False)
    with pytest.raises(BadInput, match="not a selection"):
        resolve(ARCHIVE, ARCHIVE, False)


def task_table(rows, **rules):
    frame = pl.DataFrame(rows, ["task", "name"], orient="row").with_row_index("line", offset=1)
    return selection.pack(selection.Rules(kind="tasks", source="t.csv", **rules), frame)


@settings(max_examples=150, deadline=None, derandomize=True, database=None)
@given(st.lists(st.tuples(st.integers(0, 5), st.integers(0, 7))), st.booleans(), st.booleans())
def test_task_tables_agree_with_a_plain_model(pairs, named, with_shared):
    names, shared = [*ARCHIVE["file"].to_pylist(), "/unknown"], [2] * with_shared
    pairs = [(f"t{task}" if named else task, file) for task, file in [*pairs, (9, 0)]]
    model = {}
    for task, file in pairs:
        model.setdefault(str(task), {})[file] = None
    whole = {
        task: [file for file in files if file not in shared] + shared
        for task, files in model.items()
        if 7 not in files
    }
    table = task_table([(t, names[f]) for t, f in pairs], shared=[names[f] for f in shared])
    resolved = resolve(table, ARCHIVE, skip_unknown=True)
    rows = [(task, files, *[len(files) - 1] * with_shared) for task, files in whole.items()]
    assert pl.DataFrame(resolved.tasks).rows() == rows
    assert pl.DataFrame(resolved.skipped)["task", "inputs"].rows() == [
        (task, [names[file] for file in {**files, **dict.fromkeys(shared)}])
        for task, files in model.items()
        if task not in whole
    ]


def test_a_task_may_have_a_thousand_inputs_and_no_more():
    big = archive([(f"f{n}", "T", 1, "", -1) for n in range(1001)])
    rows = [("small", "f0"), *(("big", f"f{n}") for n in range(1001))]
    assert len(files_of(resolve(task_table(rows[:-1]), big, False))[1]) == 1000
    with pytest.raises(BadInput, match="line 2: task 'big' has over 1,000 inputs"):
        resolve(task_table(rows), big, False)


def test_names_are_found_even_when_their_hashes_collide(monkeypatch):
    monkeypatch.setattr(pl.Series, "hash", lambda names: names.str.len_bytes().cast(pl.UInt64))
    known = pl.Series(["b", "aa", "a", "c", "a"])
    assert lookup.rows_of(pl.Series(["c", "a", "z", "zz", "aa"]), known).tolist() == [
        3,
        2,
        -1,
        -1,
        1,
    ]
    assert lookup.repeated(known).tolist() == [False, False, True, False, True]


@pytest.mark.parametrize(("count", "cartridges"), [(1, 1), (9, 3), (45, 5), (200, 20)])
def test_a_sample_stays_on_a_few_cartridges(count, cartridges):
    big = archive([(f"f{n}", f"T{n % 20}", 1, "", -1) for n in range(200)])
    tasks = resolve(task_table([(n, f"f{n}") for n in range(200)]), big, False).tasks
    chosen = [files[0] for files in sample(tasks, Archive.of(big), count)["files"].to_pylist()]
    assert chosen == sorted(set(chosen))
    assert (len(chosen), len({file % 20 for file in chosen})) == (count, cartridges)
