"""On a running cluster, a failed process fails a task unless the campaign's owner excuses it."""

import gzip
import re

import pytest

from carousel.cli.common import Exit
from tests.support.clusters import Shell

LINES = b"event\n" * 1_000
SCRIPT = "which absent || :; zcat {input} > {output}/{input_name} && echo unpacked; echo done"
FUNCTION = """
import os
os.system("exit 7")
def run(task):
    (task.output / task.input.name).write_text(os.popen(f"zcat {task.input}").read())
"""
FORMS = {
    "which:1x1": f"script = '{SCRIPT}'",
    "sh:7x1": "function = 'reco:run'\nsend = ['reco.py']",
}


@pytest.mark.parametrize("entry", FORMS)
def test_after_one_amend_only_the_cut_input_is_held(tmp_path, entry):
    carousel = Shell(tmp_path)
    (raw := tmp_path / "raw").mkdir()
    for name in "abcde":
        (raw / name).write_bytes(gzip.compress(LINES)[: -20 if name == "a" else None])
    (tmp_path / "reco.py").write_text(FUNCTION)
    carousel.init("--coordinators", 1, "--storage", 2, "--cap", "1MB")
    carousel("library", "ingest", "raw")
    keys = f"name = 'reco'\nretries = 0\nallow_empty_output = true\n{FORMS[entry]}"
    (file := tmp_path / "reco.toml").write_text(f"{keys}\ninputs.datasets = ['raw']")
    with carousel.cluster():
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", file, "--wait", status=Exit.HELD)
        assert not carousel.json("status", "reco")["committed"]
        told = re.search(rf"carousel (amend \S+ \S+ {entry})\n", carousel("story", "reco", "1"))
        carousel(*told[1].split())
        carousel("wait", "reco", status=Exit.HELD)
        status = carousel.json("status", "reco")
        assert (status["committed"], status["held"]) == (4, 1)
        carousel("outputs", "reco", "--fetch", "got", "--path", "{file}")
    got = {path.name: path.read_bytes() for path in (tmp_path / "got").glob("?")}
    assert got == dict.fromkeys("bcde", LINES)
