"""Only the same redo passes for a repeat, also where a step makes a redo take more tasks."""

import numpy as np
import pytest

from carousel.errors import Conflict
from carousel.protocol.commands import Redo
from tests.support.productions import Works
from tests.support.steered import _redo


@pytest.mark.parametrize("first", [{"revision": 1}, {"tasks": ["t1", "t2"]}])
def test_a_redo_of_some_of_its_tasks_cannot_take_a_redos_name(first):
    site = Works()
    site.head("reco")
    site.step("skim", "reco")
    site.settle()
    _redo(site, redo := Redo(campaign="reco", name="fix", **first), redo.tasks and [1, 2])
    site.settle()
    redos, fix = site.engine.redos, site.catalog.campaign("fix")
    assert not redos.repeat(redo, redo.tasks and {0: np.r_[1, 2], fix.id: np.r_[0, 1]}).changed
    with pytest.raises(Conflict, match="use a new name"):
        redos.repeat(
            Redo(campaign="reco", name="fix", tasks=["t1"]), {0: np.r_[1], fix.id: np.r_[0]}
        )
