"""A fetch that is ended at its worst moment can be repeated."""

import errno
import os
import subprocess
import sys

import pytest

from tests.support import live_fetches
from tests.support.live_destinations import FILES, tree

carousel, made = live_fetches.carousel, live_fetches.made

ENDED = """
import os, runpy, sys, time
how = int(sys.argv.pop(1))
def end(event, words):
    global how
    if how and event in ("os.rename", "os.link") and str(words[1]).endswith("/out"):
        once, how = how, 0
        os.kill(os.getpid(), once)
        time.sleep(0.5)
sys.addaudithook(end)
runpy.run_module("carousel", run_name="__main__")
"""


@pytest.mark.parametrize("signal", [9, 15], ids=["KILL", "TERM"])
def test_it_leaves_no_empty_file_under_an_outputs_name(carousel, made, tmp_path, signal):
    words = "outputs", made, "--fetch", tmp_path
    command = [sys.executable, "-c", ENDED, str(signal), *map(str, words)]
    assert subprocess.run(command, cwd=carousel.folder, capture_output=True).returncode
    assert signal == 9 or not list(tmp_path.rglob("*.part"))
    fetched = carousel.client.fetch(made, tmp_path)
    assert (fetched.failed, fetched.files) == (0, FILES)


def test_a_disk_with_no_hard_links_gets_every_file(carousel, made, tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EPERM, "Operation not permitted")

    monkeypatch.setattr(os, "link", refuse)
    assert carousel.client.fetch(made, tmp_path).files == len(tree(tmp_path)) == FILES
