"""With the plug-in, Snakemake treats a user's files as it does without, and deletes none."""

import subprocess
from pathlib import Path

import pytest

from tests.support.batch_systems import users_python
from tests.support.clusters import Shell
from tests.support.expected_failures import known

TAPE = {"reads/a.txt": "reads\n", "reads/lines.txt": "1\n2\n3\n", "old/a.txt": "archived\n"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("snakemake"))
    write(shell.folder / "raw", TAPE)
    shell.init("--archive", "raw", "--coordinators", 1, "--slots", 1)
    with shell.cluster():
        shell("inventory", "scan", "raw")
        yield shell


@pytest.fixture
def snakemake(cluster, tmp_path):
    def run(*words, status=0):
        plugged = "--default-storage-provider", "carousel", "--storage-carousel-cluster"
        words = users_python("-m", "snakemake", "-c2", *plugged, cluster.site.folder, *words)
        done = subprocess.run(words, cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == status, done.stderr
        assert not any(it.is_symlink() for it in tmp_path.glob(".snakemake/storage/**/*"))
        return tree(tmp_path)

    return run


def write(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


def tree(folder):
    paths = (it.relative_to(folder) for it in folder.rglob("*") if it.is_file())
    return {str(it): (folder / it).read_text() for it in paths if ".snakemake" not in str(it)}


LOCAL = """
rule report:
    input: "out/called.txt", "ref", "ref/genome.idx"
    output: "out/report.txt"
    shell: "cat {input[0]} {input[1]}/* > {output}; echo side > {output}.bai"

rule align:
    input: "reads/{x}.txt", "ref"
    output: temp("out/aligned-{x}.txt")
    log: "logs/{x}.log"
    shell: "cat {input[0]} > {output} 2> {log}"

rule call:
    input: expand(rules.align.output, x="a"), "ref/genome.fa"
    output: "out/called.txt"
    run:
        shell("cat {input} > {output}")

rule index:
    input: rules.call.output
    output: "ref/genome.idx"
    shell: "echo index > {output}"
"""


def test_files_and_outputs_in_a_folder_that_rules_read_stay(snakemake, tmp_path):
    write(tmp_path, own := {"Snakefile": LOCAL, "ref/genome.fa": "genome\n"})
    assert snakemake() == own | {
        "logs/a.log": "",
        "ref/genome.idx": "index\n",
        "out/called.txt": "reads\ngenome\n",
        "out/report.txt": "reads\ngenome\ngenome\nindex\n",
        "out/report.txt.bai": "side\n",
    }
    assert not (tmp_path / "reads").exists()


CHECKPOINT = """
def parts(_):
    found = glob_wildcards(checkpoints.split.get().output[0] + "/{i}.txt")
    return expand("done/{i}.txt", i=sorted(found.i))

rule total:
    input: parts
    output: "total.txt"
    shell: "cat {input} /dev/null > {output}"

checkpoint split:
    input: "reads/lines.txt"
    output: directory("parts")
    shell: "mkdir {output}; split -l 1 -d --additional-suffix .txt {input} {output}/"

rule work:
    input: "parts/{i}.txt"
    output: "done/{i}.txt"
    shell: "test ! -e broken; cp {input} {output}"
"""


def test_a_resumed_workflow_sees_its_checkpoints_files(snakemake, tmp_path):
    write(tmp_path, {"Snakefile": CHECKPOINT, "broken": ""})
    snakemake(status=1)
    (tmp_path / "broken").unlink()
    assert snakemake()["total.txt"] == TAPE["reads/lines.txt"]


BOTH = """
rule all:
    input: "old/a.txt", "reads/a.txt.idx"
    output: "all.txt"
    shell: "cat {input} > {output}"

rule remake:
    output: "old/{x}.txt"
    shell: "echo remade > {output}"

rule index:
    input: "reads/{x}.txt"
    output: "reads/{x}.txt.idx"
    shell: "cp {input} {input}.idx"
"""


def test_a_rule_may_write_beside_a_file_of_tape_or_make_it_again(snakemake, tmp_path):
    write(tmp_path, {"Snakefile": BOTH})
    made = {"Snakefile": BOTH, "reads/a.txt.idx": "reads\n"}
    assert snakemake() == made | {"all.txt": "archived\nreads\n"}
    assert snakemake("--forceall") == made | {"all.txt": "remade\nreads\n", "old/a.txt": "remade\n"}


ONE = 'rule one:\n    input: "reads/a.txt"\n    output: "out"\n    shell: "cp {input} out"\n'
COPIES = ".snakemake/storage/carousel/by-relative"


def test_a_users_file_hides_a_copy_that_was_kept(snakemake, tmp_path):
    write(tmp_path, {"Snakefile": ONE})
    assert snakemake("--keep-storage-local-copies") == {"Snakefile": ONE, "out": "reads\n"}
    write(tmp_path, edited := {"reads/a.txt": "edited\n"})
    assert snakemake("--forceall") == edited | {"Snakefile": ONE, "out": "edited\n"}


COUNTED = """
rule all:
    input: "a.out", "b.out"

rule one:
    input: "mended/{x}.txt"
    output: "{x}.out"
    shell: "cp {input} {output}; echo {wildcards.x} >> ran"
"""


@pytest.mark.parametrize("keeps", [[], ["--keep-storage-local-copies"]])
def test_only_the_readers_of_a_corrected_file_run_again(cluster, snakemake, tmp_path, keeps):
    write(tmp_path, {"Snakefile": COUNTED.replace("mended", name := f"mended{len(keeps)}")})
    write(raw := cluster.folder / "raw" / name, {"a.txt": "old", "b.txt": "b"})
    cluster("inventory", "scan", "raw")
    before = snakemake(*keeps)
    write(raw, {"a.txt": "newer"})
    cluster("inventory", "scan", raw, "--to", f"{name}.csv")
    cluster("inventory", "correct", f"{name}.csv", "--yes")
    for _ in range(2):
        assert snakemake(*keeps) == before | {"a.out": "newer", "ran": before["ran"] + "a\n"}


def test_no_copy_is_put_into_the_archive(cluster, snakemake, tmp_path):
    write(tmp_path, {"Snakefile": ONE})
    (tmp_path / "reads").symlink_to(cluster.folder / "raw")
    before = tree(cluster.folder / "raw")
    assert snakemake("--keep-storage-local-copies")["out"] == "reads\n"
    assert tree(cluster.folder / "raw") == before


AMONG = """
OWN, = glob_wildcards("reads/{s}.txt")

rule last:
    input: "reads/a.txt", "listed", own=expand("reads/{s}.txt", s=OWN)
    output: "last"
    run:
        shell("cat {input.own} > {output}")

rule listed:
    input: "linked", folder="reads"
    output: "listed"
    shell: "ls -A {input.folder} > {output}"

rule linked:
    input: "reads/a.txt"
    output: "linked"
    shell: "ln {input} {output}"
"""


def test_no_glob_folder_or_hard_link_takes_a_copy_for_a_users_file(snakemake, tmp_path):
    write(tmp_path, own := {"Snakefile": AMONG, "reads/own.txt": "own\n"})
    changed_at = (tmp_path / "reads").stat().st_mtime_ns
    assert snakemake() == own | {"linked": "reads\n", "listed": "own.txt\n", "last": "own\n"}
    assert (tmp_path / "reads").stat().st_mtime_ns == changed_at


BESIDE = """
rule use:
    input: "reads/a.txt", "reads/a.txt.idx", "reads/a.txt.own"
    output: "out"
    run:
        shell("cat {input[0]}.idx {input[0]}.own > {output}")

rule index:
    input: "reads/a.txt"
    output: "reads/a.txt.idx"
    run:
        shell("echo index > {input}.idx")
"""


def test_a_tool_finds_the_declared_files_beside_a_copy(snakemake, tmp_path):
    write(tmp_path, own := {"Snakefile": BESIDE, "reads/a.txt.own": "own\n"})
    made = own | {"reads/a.txt.idx": "index\n", "out": "index\nown\n"}
    assert snakemake() == made
    assert snakemake("--forceall") == made


@known("journal/copies-and-absence.md")
def test_an_undeclared_file_beside_a_copy_is_as_with_no_plug_in(snakemake, tmp_path):
    command = "cat {input}.own > out || true; echo index > {input}.idx"
    rule = ONE.replace("cp {input} out", command)
    write(tmp_path, own := {"Snakefile": rule, "reads/a.txt.own": "own\n"})
    assert snakemake() == own | {"out": "own\n", "reads/a.txt.idx": "index\n"}


@pytest.mark.parametrize("name", ["old/a.txt", "old/{x}.txt"])
def test_a_file_of_tape_that_a_rule_makes_again_ends_in_the_working_folder(
    snakemake, tmp_path, name
):
    rule = f'rule remake:\n    output: "{name}"\n    run:\n        shell("echo new > {{output}}")\n'
    write(tmp_path, own := {"Snakefile": rule})
    for _ in range(2):
        assert snakemake("--forceall", "old/a.txt") == own | {"old/a.txt": "new\n"}


@pytest.mark.parametrize("name", ["reads", "reads/a.txt"])
def test_a_link_that_a_killed_run_left_is_not_followed(snakemake, tmp_path, name):
    write(tmp_path, own := {"Snakefile": ONE, "mine/reads/a.txt": "mine"})
    (link := tmp_path / COPIES / name).parent.mkdir(parents=True)
    link.symlink_to(tmp_path / "mine" / name)
    assert snakemake() == own | {"out": "reads\n"}


def test_a_link_that_an_earlier_release_left_is_not_followed(cluster, tmp_path):
    rule = 'rule one:\n    input: "/reads/a.txt"\n    output: "out"\n    shell: "cp {input} out"\n'
    write(tmp_path, own := {"Snakefile": rule, "mine/a.txt": "mine"})
    (old := Path(tmp_path, ".snakemake/storage/carousel/absolute")).mkdir(parents=True)
    (old / "reads").symlink_to(tmp_path / "mine")
    words = "--default-storage-provider", "carousel", "--storage-carousel-cluster"
    words = users_python("-m", "snakemake", "-c1", *words, cluster.site.folder)
    subprocess.run(words, cwd=tmp_path, check=True)
    assert tree(tmp_path) == own | {"out": "reads\n"}
