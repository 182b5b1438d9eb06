"""One file's trouble is kept from the others that are moved with it."""

import subprocess
import sys

from carousel.storage import filing
from tests.support.bench import AS_USER, needs_namespaces


def test_each_move_has_its_own_outcome(tmp_path):
    (tmp_path / "tö").mkdir()
    for name in "abc":
        (tmp_path / name).write_text(name)
    pairs = ("a", "tö/a"), ("b", "absent/b"), ("c", "tö/c")
    errors = filing.move_all([(f"{tmp_path}/{old}", f"{tmp_path}/{new}") for old, new in pairs])
    assert [error and type(error) for error in errors] == [None, FileNotFoundError, None]
    assert [(tmp_path / name).read_text() for name in ("tö/a", "b", "tö/c")] == ["a", "b", "c"]


@needs_namespaces
def test_a_move_fails_if_its_folder_cannot_be_fsynced(tmp_path):
    (tmp_path / "a").touch()
    (tmp_path / "shut").mkdir(0o300)
    code = "from carousel.storage import filing\n"
    code += "print(*filing.move_all([('a', 'shut/a')]))"
    told = subprocess.check_output([*AS_USER, sys.executable, "-c", code], cwd=tmp_path, text=True)
    assert "Permission denied: 'shut'" in told
