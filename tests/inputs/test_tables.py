"""No row, input or character of a user's file goes missing without a word."""

import gzip
import sys

import polars as pl
import pyarrow.parquet as pq
import pytest

from carousel.cli import main, settings
from carousel.client import exports
from carousel.errors import BadInput
from carousel.inputs import campaign, inventory, listings
from carousel.inputs.resolve import resolve
from carousel.protocol import template
from tests.support import campaign_files
from tests.support.campaign_files import TOP, archive

saved = campaign_files.saved
NAMES = ["/raw/bias", "/raw/n1/flat", "/raw/n1/a.fits", "/raw/n1/a.hdr", "/raw/obs/frame.fits"]
ARCHIVE = archive([(name, "T1", 10, "obs:night1", -1) for name in NAMES])
HEAD = "file,cartridge,order,size\n"


@pytest.fixture
def tasks(saved):
    def tasks(table: str, more: str = "", key: str = "tasks") -> list[list[str]]:
        saved("in.csv", table)
        chosen = campaign.read(saved("c.toml", f'{TOP}[inputs]\n{key} = "in.csv"\n{more}'))[1]
        found = resolve(chosen, ARCHIVE, False).tasks["files"].to_pylist()
        return [[NAMES[file] for file in files] for files in found]

    return tasks


@pytest.mark.parametrize("comment", ['# the separator is ","', '# redone,"see ticket 12'])
def test_a_comment_with_an_open_quote_swallows_no_row(saved, comment):
    with pytest.raises(BadInput, match="line 3: a quote opens here"):
        inventory.read(saved("i.csv", f"{HEAD}/a,T1,1,10\n{comment}\n/b,T1,2,10\n"))


@pytest.mark.parametrize("spelt", [str, str.title])
def test_a_second_header_with_other_columns_is_refused(saved, spelt):
    first = "file,cartridge,order,size,dataset,owner\n/a,T1,1,10,run42,ann\n"
    second = spelt("file,cartridge,order,size,owner,dataset") + "\n/b,T1,2,10,ann,run42\n"
    with pytest.raises(BadInput, match="line 3: this header has other columns"):
        inventory.read(saved("i.csv", first + second))


@pytest.mark.parametrize(
    "row", ["a,/raw/bias", "/raw/bias,a b", "a,bias", "a,bias,x,y", "a b,c d", "a b;c d"]
)
def test_rows_of_another_width_above_the_header_are_refused(tasks, row):
    with pytest.raises(BadInput, match="line 1: this looks like data"):
        tasks(f"{row}\ntask,file,note\nb,/raw/n1/flat,ok\n")


@pytest.mark.parametrize(
    "title", ["# Site,CERN,Tier0,raw,2027", "Site,CERN,raw", "Helix tapes, by Ann, 4 January"]
)
def test_a_title_with_separators_is_still_passed_over(saved, title):
    assert len(inventory.read(saved("i.csv", f"{title}\n{HEAD}/raw/a,T1,1,10\n"))) == 1


def test_one_space_at_the_end_of_a_parquet_cell_makes_no_other_name(tmp_path):
    rows = {"file": ["/a", "/b"], "cartridge": ["T1", " T1"], "order": [1, 2], "size": [1, 1]}
    pl.DataFrame(rows | {"dataset": ["run42", "run42 "]}).write_parquet(tmp_path / "i.parquet")
    table = inventory.read(tmp_path / "i.parquet")
    assert (
        table.select(["cartridge", "dataset"]).to_pylist()
        == [{"cartridge": "T1", "dataset": "run42"}] * 2
    )


@pytest.mark.parametrize(
    ("column", "cells"), [("size", ("1000", "100")), ("size,dataset", ("1,run42", "1,run4"))]
)
def test_a_last_line_that_looks_cut_is_refused_until_it_is_ended(saved, tmp_path, column, cells):
    text = f"file,cartridge,order,{column}\n/a,T1,1,{cells[0]}\n/b,T1,2,"
    with pytest.raises(BadInput, match="line 3: the last line has no end"):
        inventory.read(saved("i.csv", text + cells[1]))
    (tmp_path / "i.csv.gz").write_bytes(gzip.compress((text + cells[1]).encode()))
    whole = saved("a.csv", text + cells[0]), saved("b.csv", f"{text}{cells[1]}\n")
    assert [len(inventory.read(path)) for path in (*whole, tmp_path / "i.csv.gz")] == [2, 2, 2]


@pytest.mark.parametrize("other", ["HX0002.gz", "more.tar", "link"])
def test_a_cta_folder_with_listings_that_would_be_left_out_is_refused(tmp_path, other):
    (folder := tmp_path / "listings").mkdir()
    (folder / "HX0001.json").write_text("[]")
    (folder / other).symlink_to(tmp_path) if other == "link" else (folder / other).touch()
    with pytest.raises(BadInput, match=f"{other}: this listing would be left out"):
        inventory.read(folder)


def test_one_input_among_thousands_of_notes_is_found(tasks):
    rows = [f"t{n},/raw/bias,{'/raw/n1/flat' if n == 4_993 else f'none-{n}'}" for n in range(5_000)]
    with pytest.raises(BadInput, match=r"line 4995: column 3 \('dark'\) has '/raw/n1/flat'"):
        tasks("\n".join(["task,file,dark", *rows]))


def test_a_further_column_of_bare_names_is_found_through_the_path(tasks):
    with pytest.raises(BadInput, match="looks like an input"):
        tasks("task,file,dark\nt,a.fits,flat\n", 'path = "/raw/n1/{name}"')
    assert tasks("task,file,note\nt,a.fits,ok\n", 'path = "/raw/n1/{name}"') == [[NAMES[2]]]


def test_a_remainder_gives_the_shared_inputs_in_their_first_order(tasks):
    shared = 'shared = ["/raw/bias", "{input_dir}/flat", "{input_dir}/{input_stem}.hdr"]'
    (first,) = tasks("task,file\nt,/raw/n1/a.fits\n", shared)
    assert first == ["/raw/n1/a.fits", "/raw/bias", "/raw/n1/flat", "/raw/n1/a.hdr"]
    assert tasks("task,file\n" + "".join(f"t,{name}\n" for name in first), shared) == [first]


def test_a_size_alone_does_not_show_a_rucio_files_scope(tasks):
    with pytest.raises(BadInput, match=r"nothing shows that .* is of the scope 'sim'"):
        tasks("sim:frame.fits,GUID,0a1b2c3d,10,1\n", key="rucio")


@pytest.mark.parametrize("number", ["+2", "0o644", "0x1F", "1_000", "-0"])
def test_a_number_that_would_be_respelt_is_refused(saved, number):
    def read(word: str, value: str):
        text = f'name = "c"\ncommand = ["tail", {word}]\nenv.N = {value} # so\nretries = 1_0\n'
        return campaign.read(saved("c.toml", f'{text}inputs.files = "*"'))[0]

    for line, pair in enumerate([(number, "2"), ("2", number)], start=2):
        with pytest.raises(BadInput, match=f"line {line}: put .* in quotes"):
            read(*pair)
    spec = read(f'"a, {number}, b"', "-2")
    assert (spec.command, spec.env, spec.retries) == (["tail", f"a, {number}, b"], {"N": "-2"}, 10)


@pytest.mark.parametrize("word", ["/calib/v$VERSION/flat", "{output}/$CAROUSEL_TASK", "${A}.out"])
def test_a_variable_is_refused_though_text_touches_it(word):
    for command in (["cp", "{input}", word], ["cat", "<", word]):
        with pytest.raises(BadInput, match="nothing expands it"):
            template.check(command, [])
    with pytest.raises(BadInput, match="nothing expands it"):
        settings._variable(f"FLAT={word}")


@pytest.mark.parametrize("word", ["org.Outer$Inner", "{print $NF}", "s/a$/b/", "{{v$VERSION}}"])
def test_a_dollar_that_is_no_variable_passes(word):
    assert template.check(["run", word], []) is None


def test_a_list_of_files_is_read_back_as_it_was_written(tmp_path):
    names = ["#1", "plain", " spaced ", '"quoted"', 'a "b"']
    pq.write_table(pl.DataFrame({"file": names}).to_arrow(), tmp_path / "rows")
    exports.write_inventory(tmp_path / "rows", tmp_path / "rest.txt")
    assert listings.read_plain(tmp_path / "rest.txt")[1]["name"].to_list() == names


@pytest.mark.parametrize(("file", "dataset"), [("/a", "-20C"), ("/a ", "darks")])
def test_a_csv_that_would_be_read_back_otherwise_is_refused(tmp_path, file, dataset):
    pq.write_table(pl.DataFrame({"file": [file], "dataset": dataset}).to_arrow(), tmp_path / "rows")
    with pytest.raises(BadInput, match=r"as \.parquet"):
        exports.write_inventory(tmp_path / "rows", tmp_path / "part.csv")
    assert [path.name for path in tmp_path.iterdir()] == ["rows"]


def test_an_error_that_names_no_file_is_json_too(monkeypatch, capsys):
    def write_to_a_full_disk(**_):
        with open("/dev/full", "wb", buffering=0) as file:
            file.write(b"x")

    monkeypatch.setattr(main, "build", lambda: write_to_a_full_disk)
    monkeypatch.setattr(sys, "argv", ["carousel", "outputs", "--json"])
    with pytest.raises(SystemExit, match="1"):
        main.main()
    assert '"No space left on device"' in capsys.readouterr().out
