"""A step gets its inputs laid out as the release that accepted it did."""

import pytest

from carousel.protocol.worker import Tree
from tests.support.productions import Works


@pytest.mark.parametrize("is_new", [True, False])
def test_only_a_step_of_this_release_gets_empty_folders(monkeypatch, is_new):
    def started(site, run, note=Works.started):
        given.extend(one.part.empty_folders for one in run.attempt.inputs if one.part)
        note(site, run)

    given = []
    monkeypatch.setattr(Tree, "decoded", lambda _: Tree(["logs"]))
    monkeypatch.setattr(Works, "started", started)
    site = Works(1)
    site.head("reco")
    site.step("skim", "reco")
    site.catalog.campaign("skim").facts.declared.shares_once = is_new
    site.settle()
    assert given == ["logs" * is_new]
