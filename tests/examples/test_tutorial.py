"""The commands of docs/tutorial.md, as they stand there."""

from tests.support.manual import run_page


def test_the_tutorial_gives_the_totals_that_it_names(tmp_path):
    printed = run_page("tutorial.md", tmp_path)
    assert "\n3000\n" in printed and "\n210000\n21000\n" in printed
    assert "--wrong" in printed and "first is done: 1 of 1" in printed
    assert "change it with `carousel amend first`" in printed
