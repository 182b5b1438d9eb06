"""One file's name or content fails no other task of its batch."""

import gzip
import runpy
import shutil
from unittest.mock import Mock

import pytest

from tests.support.source_tree import ROOT


@pytest.mark.skipif(not shutil.which("snakemake"), reason="Snakemake is not installed")
def test_only_the_broken_file_of_a_batch_fails(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    batch = []
    for attempt, name in enumerate(["a.gz", "x{y}.gz", "cut.gz"]):
        (file := tmp_path / name).write_bytes(gzip.compress(b"a\n")[: 9 if "cut" in name else None])
        (output := tmp_path / f"out{attempt}").mkdir()
        batch.append(Mock(attempt=attempt, input=file, output=output, names=[name]))
    runpy.run_path(str(ROOT / "examples/snakemake/drive.py"))["run"](batch)
    assert [(it.commit.called, it.fail.called) for it in batch] == [(1, 0), (1, 0), (0, 1)]
    assert (batch[1].output / "counts.txt").read_text().split() == ["1", "a"]
