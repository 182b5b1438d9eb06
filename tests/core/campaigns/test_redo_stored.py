"""States that only an earlier release could store, and what a redo makes of them."""

import numpy as np
from msgspec.structs import replace

from carousel.core.campaigns.intake import Candidate
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.failure_groups import MAX_FAILURE_GROUPS, OTHERS
from carousel.protocol import commands as c
from carousel.sim.scenario import Work
from carousel.sim.workers import Script
from tests.support.scheduler import Site, each, inventory, task_table, tidy
from tests.support.steered import Steered, give


def store(site, spec, tasks):
    """Declare a campaign with none of today's checks."""
    ones, farm, context = np.ones(20), site.nodes.farm, site.engine.context
    work = Work(task_table(tasks or [[0]] * 20), 20 * ones, np.zeros(20, int), ones)
    farm.scripts[spec.name] = Script(len(farm.scripts), spec.name, work, farm.events)
    site.catalog.attach(spec.name, TaskBatch(task_table(tasks)))
    context.record(r.Declared(site.now, spec, spec.name))


def valid(site, name):
    return site.catalog.campaign(name).facts.counts[r.TaskState.COMMITTED]


def test_a_revision_is_also_redone_in_redos_that_count_their_own():
    site = Steered(tidy(4))
    site.submit("reco", each(range(4)))
    site.finish("reco")
    for task, command in enumerate((None, ["good"])):
        give(site, c.Redo(campaign="reco", name="new", command=command), [task])
        site.wait(500)
        facts = site.catalog.campaigns[-1].facts
        facts.declared.first_revision, facts.revisions[:] = None, [1]
    _, same, other = site.catalog.campaigns
    give(site, c.Redo(campaign="reco", name="new", revision=1, command=["mended"]))
    site.wait(500)
    last = site.catalog.campaigns[-1]
    assert [valid(site, each.name) for each in (same, other, last)] == [0, 1, 3]


def test_a_campaign_may_grow_while_a_redo_selects_from_it(monkeypatch):
    site = Steered(tidy(4))
    site.submit("reco", each(range(4)))
    site.finish("reco")
    made_by = Campaign.made_by
    monkeypatch.setattr(Campaign, "made_by", lambda *its: np.append(made_by(*its), False))
    (part,) = site.engine.redos.select(c.Redo(campaign="reco", name="new", revision=1), None)
    assert part.keys.tolist() == [0, 1, 2, 3]


def test_a_step_on_a_supplier_has_its_inputs_made_again_by_that_supplier():
    site = Steered(tidy(4))
    site.submit("reco", each([0]))
    merge = c.Reading(campaign="reco", shared=["/raw/1", "/raw/2", "/raw/3"])
    spec = c.CampaignSpec(name="merge", command=["merge"], outputs_of=merge)
    store(site, spec, [])
    site.tell("merge", "cancel")
    store(site, c.CampaignSpec(name="merge.shared", command=c.SUPPLY), each([1, 2, 3]))
    store(site, replace(spec, name="check", outputs_of=c.Reading(campaign="merge.shared")), [])
    site.until(lambda: valid(site, "check") == 3)
    give(site, c.DeleteOutputs(campaign="merge.shared", through=1))
    give(site, c.Redo(campaign="check", name="new", revision=1))
    site.wait(1_000)
    again = site.catalog.campaigns[-1]
    assert (again.root.name, again.spec.command) == ("merge.shared", c.SUPPLY)
    assert [valid(site, name) for name in ("reco", again.name, "check")] == [1, 3, 3]


def test_the_latest_failures_are_named_however_many_came_before():
    site = Site(tidy(2))
    site.submit("reco", each(range(2)))
    for number in range(MAX_FAILURE_GROUPS + 5):
        failure = r.Failure(0, 0, 0, 1, 1.0, f"host-{number}", "exit 1", "")
        site.catalog.apply(r.Failed(float(number), [failure]))
    hosts = site.catalog.campaigns[0].facts.failure_groups["host"]
    latest = {f"host-{number + 5}": 1 for number in range(MAX_FAILURE_GROUPS)}
    assert {host: group.count for host, group in hosts.items()} == latest | {OTHERS: 5}


def test_status_answers_while_tasks_share_one_empty_file():
    site = Site(inventory([0], [0]))
    site.submit("scan", [[0]] * 4, seconds=600)
    site.until(lambda: site.runs)
    site.wait(60)
    assert site.status("scan").running == 4


def test_a_step_that_was_stored_without_its_supplier_is_held_until_it_is_submitted_again():
    site = Steered(tidy(2))
    site.submit("reco", each([0]))
    reading = c.Reading(campaign="reco", shared=["/raw/1"])
    store(site, spec := c.CampaignSpec(name="merge", command=["merge"], outputs_of=reading), [])
    site.wait(500)
    assert site.status("merge").state == "held"
    supplier = c.CampaignSpec(name="merge.shared", command=c.SUPPLY)
    assert "is kept for" in str(site._answer(site._ask(site.engine.submit, *listed(supplier, [0]))))
    copies = r.Declared(0, supplier, supplier.name), TaskBatch(task_table([[1]]))
    step = Candidate(r.Declared(0, spec, spec.name), TaskBatch(task_table([])), copies)
    site._answer(site._ask(site.engine.submit_together, [step]))
    assert site.catalog.campaign("merge.shared").supplies is site.catalog.campaign("merge")
    assert site.status("merge").state == "running"


def listed(spec, *tasks):
    return spec, spec.name, TaskBatch(task_table(list(tasks)))


def test_a_redo_can_be_finished_though_its_step_was_cancelled_half_way():
    site = Steered(tidy(2))
    site.submit("reco", each(range(2)), seconds=[20, 5_000])
    store(
        site, c.CampaignSpec(name="merge", command=["a"], outputs_of=c.Reading(campaign="reco")), []
    )
    site.until(lambda: valid(site, "merge"))
    redos, redo = site.engine.redos, c.Redo(campaign="merge", name="fix", revision=1)
    site._ask(site.engine.withdraw, redo)
    site.tell("merge", "cancel")
    assert redos.unfinished() == [redo]
    redos.review(redo, parts := redos.select(redo, None), [])
    answer = site._answer(site._ask(site.engine.redo_in_place, redo, parts))
    assert (answer.message, redos.unfinished()) == ("merge loses 1 output", [])


def test_a_cancelled_redo_that_names_no_revision_is_taken_up_by_that_of_the_old_outputs():
    site = Steered(tidy(4))
    site.submit("reco", each(range(4)))
    site.finish("reco")
    give(site, c.Amend(campaign="reco", command=["good"]))
    give(site, c.Redo(campaign="reco", name="new"), [1, 3])
    site.until(lambda: len(site.catalog.campaigns) == 2)
    old = site.catalog.campaigns[1]
    old.facts.declared.first_revision, old.facts.revisions[:] = None, [1]
    site.tell(old.name, "cancel")
    assert not site.engine.redos.select(c.Redo(campaign="reco", name="other", revision=2), None)
    give(site, c.Redo(campaign="reco", name="new", revision=1))
    site.wait(500)
    assert valid(site, site.catalog.campaigns[2].name) == 4
