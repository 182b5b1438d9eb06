"""A list of failures that format 4 has learned excuses nothing, and its doubts remain."""

import re
import shutil
from pathlib import Path

from carousel.cli.common import Exit
from tests.formats.doubtful import LINES, worker
from tests.support.clusters import Shell, move_to_free_ports


def test_outputs_in_doubt_stay_so_until_they_are_redone(tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("doubtful-4.zip"), tmp_path)
    move_to_free_ports(carousel := Shell(tmp_path))
    with carousel.cluster(), worker(tmp_path, "new"):
        for name in ("saved", "logged"):
            told = carousel("wait", name, status=Exit.HELD)
            assert f"4 outputs of {name} may be cut off" in told
            carousel("redo", name, "--name", fix := f"{name}-fix", "--doubtful", "--yes")
            carousel("wait", fix, status=Exit.HELD)
            line = re.search(r"--may-fail (\S*which:1x1)", carousel("failures", fix))[1]
            carousel("amend", name, "--may-fail", line)
            carousel("wait", name)
            assert carousel.json("status", fix)["tasks"] == 4
            carousel("outputs", name, "--fetch", name, "--path", "{file}")
            got = {path.name: path.read_bytes() for path in (tmp_path / name).glob("?")}
            assert got == dict.fromkeys("abcde", LINES)
        assert not carousel.json("status")["alarms"]


def test_the_rest_can_be_redone_after_one_of_them(tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("doubtful-4.zip"), tmp_path)
    move_to_free_ports(carousel := Shell(tmp_path))
    with carousel.cluster(), worker(tmp_path, "new"):
        carousel("amend", "logged", "--may-fail", "which:1x1")
        carousel("redo", "logged", "--task", 0, "--name", "check", "--yes")
        carousel("wait", "check")
        for _ in range(2):  # it is safe to repeat
            carousel("redo", "logged", "--name", "fix", "--doubtful", "--yes")
        carousel("wait", "logged")
