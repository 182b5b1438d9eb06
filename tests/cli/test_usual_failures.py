"""On a running cluster, a failed process fails a task unless all tasks of its revision have it."""

import gzip
import os
import re
import subprocess
from contextlib import contextmanager

from carousel.cli.common import Exit
from tests.support.clusters import CAROUSEL, Shell

LINES = b"event\n" * 1_000
SCRIPT = "which absent || :; zcat {input} > {output}/{input_name} && echo unpacked; echo done"
FUNCTION = """
import os
os.system("exit 7")
def run(task):
    (task.output / task.input.name).write_text(os.popen(f"zcat {task.input}").read())
"""


def test_only_the_cut_input_is_held_beside_set_up_code_that_fails(tmp_path):
    carousel = Shell(tmp_path)
    (raw := tmp_path / "raw").mkdir()
    for name in "abcde":
        (raw / name).write_bytes(gzip.compress(LINES)[: -20 if name == "a" else None])
    (tmp_path / "reco.py").write_text(FUNCTION)
    carousel.init("--coordinators", 1, "--storage", 2, "--cap", "1MB")
    carousel("library", "ingest", "raw")
    forms = {
        "script": f"script = '{SCRIPT}'",
        "function": "function = 'reco:run'\nsend = ['reco.py']",
    }
    with carousel.cluster():
        carousel("inventory", "add", "cluster/raw.csv")
        for name, usual in (("script", "which:1"), ("function", "sh:7")):
            keys = f"name = '{name}'\nretries = 0\nallow_empty_output = true\n{forms[name]}"
            (file := tmp_path / f"{name}.toml").write_text(f"{keys}\ninputs.datasets = ['raw']")
            carousel("submit", file, "--wait", status=Exit.HELD)
            status = carousel.json("status", name)
            assert (status["committed"], status["held"]) == (4, 1)
            assert f"in every task of revision 1: {usual}\n" in carousel("status", name)
            carousel("outputs", name, "--fetch", f"got-{name}", "--path", "{file}")
            got = {path.name: path.read_bytes() for path in (tmp_path / f"got-{name}").glob("?")}
            assert got == dict.fromkeys("bcde", LINES)
        told = re.search(
            r"carousel (amend script --may-fail [\w:,]+)", carousel("failures", "script")
        )
        carousel(*told[1].split())
        carousel("retry", "script")
        carousel("wait", "script")


@contextmanager
def worker(folder, name, **env):
    command = *CAROUSEL, "worker", "--name", name, "--slots", "1"
    with subprocess.Popen(command, cwd=folder, env=os.environ | env) as process:
        try:
            yield
        finally:
            process.terminate()


def test_what_a_lone_bad_host_committed_is_held_once_a_good_one_comes(tmp_path):
    carousel = Shell(tmp_path)
    (raw := tmp_path / "raw").mkdir()
    for name in "abcde":
        (raw / name).write_bytes(gzip.compress(LINES))
    carousel.init("--coordinators", 1, "--storage", 2, "--cap", "1MB", "--slots", 0)
    carousel("library", "ingest", "raw")
    # The bad host cuts its inputs, and fails the last task outright.
    lines = (
        '[[ ! $BAD || {input_name} != e ]]; head -c "${BAD:-999}" {input} > in\n'
        "zcat in > {output}/{input_name} && echo unpacked; echo done"
    )
    keys = f"name = 'reco'\nretries = 0\nallow_empty_output = true\nscript = '''{lines}'''"
    (file := tmp_path / "reco.toml").write_text(f"{keys}\ninputs.datasets = ['raw']")
    with carousel.cluster():
        carousel("inventory", "add", "cluster/raw.csv")
        with worker(tmp_path, "bad", BAD="40"):
            carousel("submit", file, "--wait", status=Exit.HELD)
        with worker(tmp_path, "good"):
            carousel("retry", "reco")
            told = carousel("wait", "reco", status=Exit.HELD)
            assert "4 outputs of reco may be cut off" in told
            assert "carousel redo reco --name NEW --doubtful" in told
            for _ in range(2):  # it is safe to repeat
                carousel("redo", "reco", "--name", "fix", "--doubtful", "--yes")
            carousel("wait", "reco")
        assert carousel.json("status", "fix")["tasks"] == 4
        assert not carousel.json("status")["alarms"]
        carousel("outputs", "reco", "--fetch", "got", "--path", "{file}")
    got = {path.name: path.read_bytes() for path in (tmp_path / "got").glob("?")}
    assert got == dict.fromkeys("abcde", LINES)
