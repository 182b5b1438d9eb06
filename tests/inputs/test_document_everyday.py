"""What people write every day is read rightly, or refused with its cause."""

import json

import polars as pl
import pytest

from carousel.common import units
from carousel.config import Site
from carousel.errors import BadInput, Conflict
from carousel.inputs import campaign, inventory
from carousel.inputs.resolve import resolve
from tests.support import campaign_files
from tests.support.campaign_files import ALL, TOP, archive
from tests.support.listings import CLEAN, EXPECTED, HEAD, listing, rows
from tests.support.templates import fill

saved = campaign_files.saved

ARCHIVE = archive(
    [
        ("/data24/run1.root", "T1", 10, "spring survey", 0x0A),
        ("/raw/run2.root", "T1", 20, "spring\u00a0survey", 0x0B),
        ("/user/jdoe/07/mine.root", "T1", 30, "cafe\u0301", -1),
        ("/raw/my\u00a0dir/a.fits", "T1", 40, "", -1),
        ("/raw/my dir/b.fits", "T1", 50, "", -1),
        ("flat", "T1", 60, "", -1),
    ]
)


@pytest.fixture
def run(saved):
    def run(inputs, listed="", skip=False):
        saved("in.txt", listed)
        return resolve(campaign.read(saved("c.toml", f"{TOP}[inputs]\n{inputs}"))[1], ARCHIVE, skip)

    return run


@pytest.mark.parametrize(
    ("path", "listed", "message"),
    [
        ("", "data24:run1.root\nmc24:run1.root", "line 2: 'mc24:run1.root' and 'data24:run1.root'"),
        ("/data24/{name}", "data24:run1.root\nmc24:run1.root", "line 2: .* taken for one file"),
        ("*/{name}", "data24:run1.root\nmc24:run1.root", "line 2: .* taken for one file"),
        ("", "mc24:run1.root", "line 1: nothing shows that '/data24/run1.root' is of .* 'mc24'"),
        ("", "mc24:run2.root", "nothing shows"),
        ("", "mc24:run1.root,(None),0000000c,10,None", "0000000c here, but 0000000a"),
    ],
)
def test_one_name_in_two_scopes_is_two_files(run, path, listed, message):
    with pytest.raises(BadInput, match=message):
        run('rucio = "in.txt"\n' + f'path = "{path}"' * bool(path), listed, skip=True)


@pytest.mark.parametrize(
    ("inputs", "listed", "files"),
    [
        ('rucio = "in.txt"', "data24:run1.root\nuser.jdoe:mine.root\ndata24:run1.root", [0, 2]),
        ('rucio = "in.txt"', "any:run2.root,(None),0000000b,20,None", [1]),
        ('rucio = "in.txt"\npath = "*/{name}"', "any:run2.root", [1]),
        ('datasets = ["spring survey"]', "", [0, 1]),
        ('datasets = ["spring\u00a0s*", "caf\u00e9"]', "", [0, 1, 2]),
        ('files = ["/raw/my dir/*"]', "", [3, 4]),
        ('tasks = "in.txt"', "task,file,out,note\na,/raw/run2.root,/results/a.txt,fine", [1]),
        ('tasks = "in.txt"', "task,file,seconds\n,,[s]\na,/raw/run2.root,5", [1]),
    ],
)
def test_every_file_that_is_meant_is_found(run, inputs, listed, files):
    assert run(inputs, listed).tasks["files"].to_pylist() == [[file] for file in files]


def test_unknown_namesakes_are_each_in_the_books(run):
    resolved = run('rucio = "in.txt"', "data24:run1.root\na:gone\nb:gone", skip=True)
    assert resolved.unknown["name"].to_pylist() == ["a:gone", "b:gone"]


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ("task,file,calib\nt,/raw/run2.root,/raw/not-yet.fits", r"line 2: column 3 \('calib'\)"),
        ("task,file,calib\nt,/raw/run2.root,\nu,/raw/run2.root,flat", r"line 3: .*'calib'.*'flat'"),
        ("task,file,\nt,/raw/run2.root,/data24/run1.root", "line 2: column 3"),
        ("task,file,file2\nt,/raw/run2.root,other", r"line 2: column 3 \('file2'\)"),
        ("task,file\nt 1,/raw/run2.root\nt\u00a01,flat", r"line 3: .*'t\\xa01' and 't 1' look"),
    ],
)
def test_a_task_never_loses_an_input_of_its_table(run, table, message):
    with pytest.raises(BadInput, match=message):
        run('tasks = "in.txt"', table)


def test_a_list_of_inputs_in_parquet_is_not_dropped(run, tmp_path):
    table = {"task": [1], "file": ["/raw/run2.root"], "darks": [["flat"]], "seconds": [1.5]}
    pl.DataFrame(table).write_parquet(tmp_path / "in.parquet")
    with pytest.raises(BadInput, match=r"row 1: column 3 \('darks'\)"):
        run('tasks = "in.parquet"')


@pytest.mark.parametrize(
    "content",
    [
        CLEAN.replace("\n", "\n,,-,-,,\n", 1),
        CLEAN.replace("\n", "\n,,[bytes],B,,hex\n", 1),
        CLEAN.replace("\n", "\n---,---,---,---,---,---\n", 1),
        CLEAN.replace("run1", "\u200brun1").replace("T1", "T1\u200e"),
        CLEAN.replace("4000000000", '"4,000,000,000.00"'),
        CLEAN.replace("adler32\n", "checksum,checksum_type\n")
        .replace("3d\n", "3d,ADLER32\n")
        .replace("run2,", "run2,,crc32c"),
        CLEAN.replace("\n", ",md5\n").replace("adler32,md5", "adler32,checksum_type"),
    ],
)
def test_an_inventory_reads_the_same(saved, content):
    assert rows(inventory.read(saved("i.csv", content))) == EXPECTED


@pytest.mark.parametrize("mark", ",.")
def test_one_separator_groups_digits_if_the_table_shows_that_it_does(saved, mark):
    content = "file;cartridge;order;size\n/a;T;1;4_000_000_000\n/b;T;2;806_400\n"
    content = content.replace("_", mark)
    assert rows(inventory.read(saved("i.csv", content)), "size") == [(4 * 10**9,), (806_400,)]


def test_a_no_break_space_makes_no_second_dataset(saved):
    table = inventory.read(saved("i.csv", HEAD + "/a,T,0,1,a b,\n/b,T,1,1,a\u00a0b,\n"))
    assert rows(table, "dataset") == [("a b",)] * 2
    joined = "\u0645\u06cc\u200c\u0631"
    table = inventory.read(saved("i.csv", HEAD + f"/a,T,0,1,{joined},\n/b,T,1,1,a\u200cb,\n"))
    assert rows(table, "dataset") == [(joined,), ("ab",)]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (
            "file,vid,fseq,size,checksum,checksum_type\n/a,T,1,9,e3069283,crc32c",
            "line 2: .*'crc32c'",
        ),
        ("file,vid,fseq,size,unit\n/a,T,1,4,GB", "line 2: the unit is 'GB'"),
        (CLEAN.replace("\n", "\n,,B,kB,,\n", 1), "line 2: .*row of units"),
        ('file,vid,fseq,size\n/a,T,1,4.000.000\n/b,T,2,"806,400"', "line 3: size '806,400'"),
        ("file,vid,offset,size,second_position\n/a,T,1,4,9", "line 2: .*no second_cartridge"),
        ("PK\3\4\0\0", "save the sheet as CSV"),
    ],
)
def test_an_inventory_is_refused_with_its_cause(saved, content, message):
    with pytest.raises(BadInput, match=message):
        inventory.read(saved("i.csv", content))


def test_no_listing_in_a_folder_is_passed_over(saved, tmp_path):
    saved("T1.json", listing((1, "T1", 1, 1)))
    saved("T2.json.gz", "")
    with pytest.raises(BadInput, match=r"T2\.json\.gz: this listing would be left out"):
        inventory.read(tmp_path, saved("paths.csv", "diskId,path\n1,/a"))


@pytest.mark.parametrize(
    ("row", "part"),
    [
        ("/raw/a,T1,0,5,,", "corrected"),
        ("/raw/a,T1,0,4000000000,,ff", "corrected"),
        ("/raw/é b,T2,0,5,,", "corrected"),
        ("/raw/a,T2,0,4000000000,,0a1b2c3d", "moved"),
        ("/raw/a,T1,0,4000000000,other,", "moved"),
    ],
)
def test_a_correction_tells_a_new_content_from_a_move(saved, row, part):
    known, offered = (inventory.read(saved("i.csv", text)) for text in (CLEAN, HEAD + row))
    changes = inventory.compare(known, offered, correct=True)._asdict()
    assert [name for name, table in changes.items() if len(table)] == [part]
    assert rows(changes[part], "size", "adler32")[0][0] == int(row.split(",")[3])


def test_a_correction_may_not_overlap_a_file_that_stays(saved):
    known = inventory.read(saved("i.csv", HEAD + "/a,T,0,5,,\n/b,T,5,5,,"))
    with pytest.raises(Conflict, match="overlaps"):
        inventory.compare(known, inventory.read(saved("i.csv", HEAD + "/a,T,0,6,,")), correct=True)


@pytest.mark.parametrize(
    ("keys", "field", "value"),
    [
        ('time_limit = "02:00:00"', "time_limit_s", 7_200),
        ("time_limit = 02:00:00", "time_limit_s", 7_200),
        ('time_limit = "1-12:00:30"', "time_limit_s", 129_630),
        ('estimate = "1h 30 mins"', "estimate_s", 5_400),
        ('memory = "4G"', "memory_bytes", 4 * 2**30),
        ('scratch = "500Mi"', "scratch_bytes", 500 * 2**20),
        (
            'env = {N = 4, P = "pa$s", Q = "{{$HOME}}"}',
            "env",
            {"N": "4", "P": "pa$s", "Q": "$HOME"},
        ),
        ('pools = "grid"', "pools", ["grid"]),
    ],
)
def test_a_campaign_is_read_as_it_is_meant(saved, keys, field, value):
    assert getattr(campaign.read(saved("c.toml", f"{TOP}{keys}\n{ALL}"))[0], field) == value


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (TOP + 'time_limit = "2:30"\n' + ALL, "line 3: .*HOURS:MINUTES:SECONDS"),
        (TOP + "env = {V = 1.10}\n" + ALL, "line 3: put V's value in quotes"),
        (TOP + 'env = {PATH = "/opt/bin:$PATH"}\n' + ALL, "line 3: .*nothing expands it"),
        (TOP + ALL + '[destination]\nurl = "$SCRATCH/results"', r"line 6: .* expands \$SCRATCH"),
        (TOP + '[inputs]\nlist = "${HOME}/in.txt"', r"line 4: nothing expands \${HOME}"),
        (TOP.replace(" =", "\u00a0=", 1) + ALL, "line 1.* no-break space"),
        (TOP.replace('"reco"', "\u201creco\u201d") + ALL, "line 1.* left double quotation mark"),
    ],
)
def test_a_campaign_is_refused_with_its_cause(saved, text, message):
    with pytest.raises(BadInput, match=message):
        campaign.read(saved("c.toml", text))


def test_a_cluster_file_names_a_character_that_only_looks_right(saved, tmp_path):
    saved("cluster.toml", 'id\u00a0= "x"')
    with pytest.raises(BadInput, match="no-break space"):
        Site(tmp_path)


def with_command(saved, words):
    text = f'name = "x"\ncommand = {json.dumps(words.split("  "))}\n{ALL}'
    return campaign.read(saved("c.toml", text))[0].command


@pytest.mark.parametrize(
    "words",
    [
        *("cat  {input}  |  wc  >  n", "cat  {input}  >  n  2>&1", "a  &&  b", "a  ;  b", "a  &"),
        *("a  >>  n", "a  2>  err", "a  2>/dev/null", "a  >out.txt", "a  >  n  -v", "a  <{input}"),
        *("a  $SCRATCH/x", "a  --to=${TMPDIR}", "~/bin/a", "a  <  $HOME/x", "bash  a.sh  |  wc"),
    ],
)
def test_a_shell_s_syntax_is_refused(saved, words):
    with pytest.raises(BadInput, match=r"line 2: .* would be taken as plain text"):
        with_command(saved, words)


@pytest.mark.parametrize(
    "words",
    [
        *("cut  -d  |  -f1", "find  .  -exec  wc  {}  ;", "awk  {print $NF}", "grep  a|b  x$"),
        *(
            "bash  -lc  $HOME/run.sh",
            "bash  -o  pipefail  -c  a | b 2>&1",
            "select  >5  <run>  pt>20",
        ),
    ],
)
def test_an_argument_that_only_resembles_it_stays(saved, words):
    assert fill(with_command(saved, words)).argv == words.split("  ")


def test_such_a_word_can_be_meant_as_text(saved):
    assert fill(with_command(saved, "tr  {{|}}  x  {{$X}}")).argv == ["tr", "|", "x", "$X"]


@pytest.mark.parametrize("text", ["1h30", "1:2:3", "h", "", "1,5 h", "00:61:00"])
def test_a_time_that_could_mean_two_things_is_refused(text):
    with pytest.raises(BadInput):
        units.parse_duration(text)
