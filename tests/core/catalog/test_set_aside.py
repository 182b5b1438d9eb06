"""A campaign that is set aside stands still with its claims and outputs, and others go on."""

import numpy as np
import pytest

from carousel.core.catalog import records as r
from carousel.core.steps.task_builder import StepTaskBuilder
from carousel.protocol import commands as c
from carousel.protocol.base import first_id
from tests.support.productions import Works


def set_aside(site: Works, name: str) -> None:
    floor = first_id(site.engine.context.epoch + 1)
    site.catalog.apply(r.SetAside(site.now, site.catalog.campaign(name).id, "planted", floor))
    site.restart()


def alarmed(site: Works) -> list[str]:
    return [it.subject for it in site.status().alarm_details if it.kind == "campaign_set_aside"]


def under_way(**reading) -> Works:
    site = Works(12)
    site.head("reco", intermediate=True)
    site.step("skim", "reco", reading, seconds=30)
    return site


@pytest.mark.parametrize("with_raw", [False, True])
@pytest.mark.parametrize("name", ["reco", "skim"])
@pytest.mark.parametrize("commits", [0, 1, 6])
def test_it_loses_nothing_and_ends_whole_once_resumed(monkeypatch, name, commits, with_raw):
    site = under_way(with_raw=with_raw)
    site.until(lambda: site.catalog.campaign("reco").facts.counts[r.TaskState.COMMITTED] >= commits)
    held = [site.catalog.campaign(it) for it in {name, "skim"}]
    counts, kept = [list(it.facts.counts) for it in held], site.kept("reco")
    claimed = np.unique(
        [file for it in held if it.active for file in it.claimed_inputs() if it.reads_tape]
    )
    staged = [int(it) for it in claimed if site.engine.scheduler.buffer.servable[int(it)]]
    with monkeypatch.context() as patch:
        patch.setattr(StepTaskBuilder, "advance", lambda _: 1 / 0)
        set_aside(site, name)
        site.head("other")  # which reads the same files, and gives up its claims on them
        site.finish("other")
        site.restart()
        site.wait(2_000)
    assert [site.catalog.campaign(it.name).facts.counts for it in held] == counts
    assert site.engine.scheduler.buffer.servable[staged].all() and {*kept} <= {*site.kept("reco")}
    assert alarmed(site) == [name] and site.status("skim").ending == "held"
    assert site.tell(name, "resume").changed
    site.settle()
    assert {it.ending for it in site.status().campaigns} == {"complete"} and not alarmed(site)
    assert site.status("skim").committed == 12 and site.used_bytes == 0


def test_cancel_frees_its_room():
    site = under_way()
    site.until(lambda: site.used_bytes)
    set_aside(site, "reco")
    site.wait(500)
    assert site.used_bytes and site.tell("reco", "cancel").changed
    site.settle()
    assert not (site.used_bytes or alarmed(site))


def test_its_redo_waits_until_it_is_resumed():
    site = Works(4)
    site.head("reco")
    site.settle()
    site.command(c.Amend(campaign="reco", command=["other"]))
    redo = c.Redo(campaign="reco", name="fix", revision=1)
    site._answer(site._ask(site.engine.withdraw, redo))
    set_aside(site, "reco")
    assert not site.engine.redos.unfinished()
    site.tell("reco", "resume")
    assert site.engine.redos.unfinished() == [redo]
