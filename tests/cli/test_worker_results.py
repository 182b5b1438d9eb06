"""On a running cluster, no cut-off or empty output is committed."""

import gzip
import re
import shutil
from pathlib import Path

from carousel.cli.common import Exit
from tests.support.clusters import Shell, move_to_free_ports, write_files
from tests.support.sites import eventually

ALL = {"datasets": ["raw"]}
BESIDE = ["cp", "{input}", "copy"]
LATE_CHILD = ["bash", "-c", "cat {input} > >(sleep 0.2; gzip > {output}/{input_name})"]
CRASHES = "sh -c 'head -c 1 {input}; kill -SEGV $$' | cat"
KILLED_STAGE = ["bash", "+o", "pipefail", "-c", CRASHES, ">", "half"]


def test_only_whole_outputs_are_committed(tmp_path):
    carousel, raw = Shell(tmp_path), write_files(tmp_path / "raw", 2, 50_000)
    carousel.init("--coordinators", 1, "--storage", 2, "--cap", "1MB")
    carousel("library", "ingest", "raw")
    with carousel.cluster():
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", carousel.campaign("late", LATE_CHILD, ALL), "--wait")
        carousel("outputs", "late", "--fetch", "late", "--path", "{file}")
        assert {n: gzip.decompress((tmp_path / "late" / n).read_bytes()) for n in raw} == raw

        for command, words in ((BESIDE, "work/copy"), (KILLED_STAGE, "ended by signal 11")):
            trial = carousel.campaign("trial", command, ALL)
            answer = carousel.json("submit", trial, "--sample", 1, status=Exit.INCOMPLETE)
            assert answer["committed"] == 0 and words in str(answer["failures"])

        meant = carousel.campaign("meant", BESIDE, ALL, allow_empty_output=True)
        carousel("submit", meant, "--wait")
        assert carousel.json("status", "meant")["committed"] == 2


def test_a_script_with_a_harmless_failure_commits_after_the_command_that_it_prints(tmp_path):
    carousel, raw = Shell(tmp_path), write_files(tmp_path / "raw", 2, 1_000)
    carousel.init("--coordinators", 1, "--storage", 2, "--cap", "1MB")
    carousel("library", "ingest", "raw")
    lines = "ls *.cfg | sort\ncp {input} {output}/{input_name}\n"
    (file := tmp_path / "reco.toml").write_text(
        f"name = 'reco'\nretries = 0\nscript = '''\n{lines}'''\ninputs.datasets = ['raw']"
    )
    with carousel.cluster():
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", file)
        eventually(lambda: carousel.json("status", "reco")["held"] == len(raw))
        told = re.search(
            r"carousel (amend reco --may-fail [\w:,]+)", str(carousel.json("failures"))
        )
        carousel(*told[1].split())
        carousel("retry", "reco")
        carousel("wait", "reco")
        carousel(
            "redo",
            "reco",
            "--name",
            "again",
            "--revision",
            1,
            "--yes",
            "--script",
            lines.replace("cp {input}", "gzip < {input} >"),
        )
        carousel("wait", "again")
        carousel("outputs", "again", "--fetch", "got", "--path", "{file}")
        assert {n: gzip.decompress((tmp_path / "got" / n).read_bytes()) for n in raw} == raw


def test_a_campaign_that_was_accepted_with_empty_outputs_allowed_keeps_that_rule(tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "formats" / "format-1.zip", tmp_path)
    move_to_free_ports(carousel := Shell(tmp_path))
    with carousel.cluster():
        same = carousel.campaign("held", ["false"], {"files": ["/raw/f002*"]}, retries=0)
        assert not carousel.json("submit", same)["changed"]
        carousel("amend", "held", "--", "true")
        carousel("retry", "held")
        eventually(lambda: carousel.json("status", "held")["committed"])
