"""A redo that finds its file unreadable on tape."""

from tests.support.live_step_redos import HELD, saved
from tests.support.live_steps import parent, start
from tests.support.sites import eventually


def test_the_last_output_of_that_file_can_be_fetched_while_its_task_is_held(tmp_path):
    for carousel in start(tmp_path, {"a": 2}):
        parent(carousel, "reco")
        carousel("wait", "reco")
        eventually(lambda: not carousel.client.status().buffer.files, 60)  # noqa: B023
        for cartridge in (tmp_path / "cluster/tape").glob("*.cartridge"):
            cartridge.chmod(0o600)
            cartridge.write_bytes(cartridge.read_bytes().replace(b"\na1", b"\nxx", 1))
        carousel("redo", "reco", "--name", "fix", "--task", 1, "--yes")
        carousel("wait", "fix", status=HELD)
        assert carousel.client.campaign("fix").unreadable == 1
        assert saved(carousel, "reco", "line.txt", "last") == ["a1 good\n"]
