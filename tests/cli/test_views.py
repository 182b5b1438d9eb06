"""What commands print about a folder that stands in for tape."""

import pytest

from tests.support.clusters import Shell


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(folder := tmp_path_factory.mktemp("views"))
    (folder / "raw/run").mkdir(parents=True)
    for name in ("bad", "good"):
        (folder / "raw/run" / name).write_text(name)
    shell.init("--archive", "raw", "--coordinators", 1)
    with shell.cluster():
        shell("inventory", "scan", "raw")
        yield shell


def test_scanned_files_are_on_unknown_cartridges(carousel):
    assert carousel("inventory", "list").split()[-1] == "unknown"


def test_a_held_task_is_named_with_its_file_and_a_whole_redo_leaves_no_hint(carousel):
    script = "grep good {input} > {output}/x"
    file = carousel.campaign("reco", ["{script}", script], {"files": "*"}, retries=0)
    carousel("submit", file, "--wait", status=3)
    assert "HELD TASK  READS\n0          /run/bad\n" in carousel("failures", "reco")
    assert f"Command   {script} (revision 1)" in carousel("status", "reco")
    carousel("amend", "reco", "--script", "cat {input} > {output}/x")
    carousel("redo", "reco", "--revision", 1, "--name", "fix", "--yes")
    carousel("retry", "reco")
    carousel("wait", "reco")
    assert "--unreplaced" not in carousel("outputs", "reco")


@pytest.mark.parametrize("command", ["", "submit", "inventory list"])
def test_help_shows_no_value_after_a_switch(tmp_path, command):
    assert "bool" not in Shell(tmp_path)(*command.split(), "--help")
