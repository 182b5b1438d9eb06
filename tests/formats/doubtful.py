"""Record a cluster of format 4 with a learned list of failures, and outputs that it put in doubt.

Run it with that release: python tests/formats/doubtful.py doubtful-4
"""

import gzip
import os
import shutil
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path

from carousel.cli.common import Exit
from tests.support.clusters import CAROUSEL, Shell

LINES = b"event\n" * 1_000
# A bad host cuts its inputs, and fails the last task outright. Every task has a harmless failure.
SCRIPT = (
    'which absent || :; [[ ! $BAD || {input_name} != e ]]; head -c "${BAD:-999}" {input} > in\n'
    "zcat in > {output}/{input_name} && echo unpacked; echo done"
)
CHECKPOINTING = "from carousel.coordinator import checkpoints; checkpoints.MAX_TAIL_ENTRIES = 5"


@contextmanager
def worker(folder, name, **env):
    command = *CAROUSEL, "worker", "--name", name, "--slots", "1"
    with subprocess.Popen(command, cwd=folder, env=os.environ | env) as process:
        try:
            yield
        finally:
            process.terminate()


def hold_in_doubt(carousel: Shell, name: str) -> None:
    keys = f"name = '{name}'\nretries = 0\nallow_empty_output = true\nscript = '''{SCRIPT}'''"
    (file := carousel.folder / f"{name}.toml").write_text(f"{keys}\ninputs.datasets = ['raw']")
    with worker(carousel.folder, f"bad-{name}", BAD="40"):
        carousel("submit", file, "--wait", status=Exit.HELD)
    with worker(carousel.folder, f"good-{name}"):
        carousel("retry", name)
        assert f"4 outputs of {name} may be cut off" in carousel("wait", name, status=Exit.HELD)


def record(carousel: Shell) -> None:
    """The first campaign's doubts end up in a checkpoint, and the second's only in the log."""
    (raw := carousel.folder / "raw").mkdir()
    for name in "abcde":
        (raw / name).write_bytes(gzip.compress(LINES))
    carousel.init("--coordinators", 1, "--storage", 2, "--cap", "1MB", "--slots", 0)
    carousel("library", "ingest", "raw")
    with carousel.cluster() as local:
        local.stop("c1")
        code = f"{CHECKPOINTING}; from carousel.cli.main import main; main()"
        where = "--cluster", carousel.site.folder
        local.add("c1", [sys.executable, "-c", code, "coordinator", "c1", *where])
        local.start("c1")
        local.wait_ready()
        carousel("inventory", "add", "cluster/raw.csv")
        hold_in_doubt(carousel, "saved")
        for priority in range(12):
            carousel("amend", "saved", "--priority", priority)
    with carousel.cluster():
        hold_in_doubt(carousel, "logged")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        record(Shell(folder := Path(name)))
        for part in ("secrets", "logs", "run", "data/c1/uploads", "data/tape", "../raw"):
            shutil.rmtree(folder / "cluster" / part, ignore_errors=True)
        shutil.make_archive(str(Path(__file__).with_name(sys.argv[1])), "zip", folder)
