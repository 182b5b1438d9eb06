"""Every operator's command, in every state of a campaign and of the site. None ends the leader."""

from random import Random
from typing import get_args, get_type_hints

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import Phase, TaskState
from carousel.errors import CarouselError
from carousel.protocol import commands as c
from carousel.sim.scenario import Work
from carousel.sim.workers import Script
from tests.support.scheduler import FILE_BYTES, FOR_GOOD, Site, groups, task_table, tidy
from tests.support.steered import Steered, give

FILES, FOLLOW_UPS = 12, 3
SETTINGS = [{"env": {"A": "b"}, "cores": 1, "pools": ["grid"]}, {"intermediate": True}]


def verbs(kind):
    return get_args(get_type_hints(kind)["verb"])


def commands(name):
    """Each with the ids of the tasks that it names."""
    elsewhere, nowhere = c.DestinationChange(url="/elsewhere"), c.DestinationChange(remove=True)
    plain = [
        *(c.ChangeCampaign(campaign=name, verb=verb) for verb in verbs(c.ChangeCampaign)),
        *(c.ChangeTasks(campaign=name, verb=verb) for verb in verbs(c.ChangeTasks)),
        *(c.ChangeNode(node="s1", verb=verb) for verb in verbs(c.ChangeNode)),
        *(c.Amend(campaign=name, destination=change) for change in (elsewhere, nowhere)),
        c.IssueToken(name="calibration", role="owner", sha256="0" * 64),
        *(c.RevokeToken(name="calibration"), c.SetOwner(campaign=name, owner="calibration")),
        *(c.SetGroup(name="team", share=0.5, campaigns=1), c.RemoveGroup(name="team")),
        c.SetHook(name="shift", program=["true"], campaign=name),
        *(c.TestHook(name="shift"), c.RemoveHook(name="shift")),
        c.Amend(campaign=name, priority=5, command=["mended"]),
        *(c.Amend(campaign=name, settings=c.SettingsChange(**change)) for change in SETTINGS),
        c.Redo(campaign=name, name="new", missing_inputs=True),
        *(c.Collect(campaign=name, unreplaced=too) for too in (True, False)),
        *(c.Limit(drives=0), c.Limit(buffer_bytes=3 * FILE_BYTES), c.Limit(lift=True)),
        *(c.HoldCartridge(cartridge="T0", held=held) for held in (True, False)),
        *(c.DrainWorker(host="grid-0", drained=drained) for drained in (True, False)),
        *(c.Redo(campaign=name, name="new", revision=revision) for revision in (1, 2)),
        *(c.DeleteOutputs(campaign=name, superseded=only, through=1) for only in (True, False)),
    ]
    named = [c.ChangeTasks(campaign=name, verb=verb) for verb in verbs(c.ChangeTasks)]
    named.append(c.Redo(campaign=name, name="new", command=["mended"]))
    site = [*(c.SetCap(cap_bytes=n * FILE_BYTES) for n in (3, 16)), c.AddPool(name="gpu")]
    site += [c.Approve(campaign=name, reason="it looks right"), c.FinishUpgrade()]
    site.append(c.AcceptRestore(campaign=name))
    return [(it, None) for it in plain] + [(it, [0]) for it in named] + [(it, None) for it in site]


def begin(site, **spec):
    site.submit("reco", groups(range(FILES), 2), **spec)
    site.until(lambda: (now := site.status("reco")).committed and now.running)


def after(*steps, **spec):
    def reach(site):
        begin(site, **spec)
        for step in steps:
            step(site)

    return reach


def tell(verb, tasks=None, name="reco"):
    return lambda site: site.tell(name or site.catalog.campaigns[-1].name, verb, tasks)


def finish(site):
    site.finish("reco")


def settle(site):
    site.until(lambda: not site.status("reco").open)


def redo(site):
    give(site, c.Redo(campaign="reco", name="new", revision=1))
    site.until(lambda: len(site.catalog.campaigns) > 1)


def lose_the_deletes(site):
    """And another campaign comes to claim their files."""
    node = next(node for node in site.nodes.storage.values() if node.staged)
    receive, node.receive = node.receive, lambda message, now: None
    site.wait(400)
    node.receive = receive
    node.kill(site.now)
    site.offer("second", groups(range(FILES), 1))
    site.wait(10)


def kill_a_node(site):
    site.nodes.storage["s1"].kill(site.now)
    site.wait(1)


def declared(site):
    site.offer("reco", groups(range(FILES), 2))
    site.until(lambda: site.catalog.campaigns)


def aside(site):
    begin(site, may_step_aside=True)
    site.engine.context.set_phase(0, Phase.ASIDE)


def unreadable(site):
    site.engine.context.set_tasks(0, [5], TaskState.UNREADABLE, "a bad block")


def broken(site):
    site.submit("reco", groups(range(FILES), 1), fails=dict.fromkeys(range(FILES), FOR_GOOD))
    site.until(lambda: site.status("reco").why.limit == "breaker")


def add_step(site, name, parent):
    ones, farm = np.ones(200), site.nodes.farm
    work = Work(task_table([[0]] * 200), 20 * ones, np.zeros(200, int), ones)
    farm.scripts[name] = Script(len(farm.scripts), name, work, farm.events)
    reading = c.Reading(campaign=parent, files_per_task=2)
    spec = c.CampaignSpec(name=name, command=["merge"], outputs_of=reading)
    site._answer(site._ask(site.engine.submit, spec, name, TaskBatch(task_table([]))))


def as_step(*steps):
    def reach(site):
        site.submit("raw", groups(range(FILES), 1), intermediate=True)
        add_step(site, "reco", "raw")
        for step in steps:
            step(site)

    return reach


def commit(site):
    site.until(lambda: site.status("reco").committed)


DOOMED = {"fails": {0: FOR_GOOD}, "retries": 0}
STATES = {
    "unknown": lambda site: None,
    "in review": lambda site: site.offer("reco", groups(range(FILES), 2)),
    "declared": declared,
    "running": after(),
    "paused": after(tell("pause")),
    "suspended": after(tell("suspend")),
    "aside": aside,
    "broken": broken,
    "held": after(settle, **DOOMED),
    "deferred": after(tell("defer", [5])),
    "unreadable": after(unreadable),
    "abandoned": after(settle, tell("abandon"), **DOOMED),
    "delivering": after(destination=c.Destination(url="/results", drop=True)),
    "done": after(finish),
    "done under a new leader": after(finish, Site.fail_over),
    "cancelled": after(tell("cancel")),
    "redone": after(finish, redo),
    "redo cancelled": after(redo, tell("cancel", name=None)),
    "deleted": after(finish, lambda s: give(s, c.DeleteOutputs(campaign="reco", through=1))),
    "new leader": after(Site.fail_over),
    "no worker": after(lambda site: site.set_pool("grid", up=False)),
    "no tape": after(lambda site: site.nodes.tape.kill(site.now)),
    "node away": after(kill_a_node),
    "a parent": after(lambda site: add_step(site, "merge", "reco"), intermediate=True),
    "a step with no task yet": as_step(),
    "a running step": as_step(commit),
    "a step under a new leader": as_step(commit, Site.fail_over),
    "a finished step": as_step(lambda site: site.wait(2_000)),
    "deletes lost": after(lose_the_deletes),
}


def look(site):
    status = site.status()
    msgspec.json.encode([status, site.engine.outputs.alarms()])
    assert (site.catalog.files.claims == site.catalog.derive_claims()).all()
    for row in status.campaigns:
        given_up = row.abandoned + row.superseded
        states = row.committed, row.open, row.held, row.unreadable, row.deferred, given_up
        assert min(states) >= 0 and sum(states) == row.tasks
    return status


def test_a_redo_that_stopped_half_way_holds_its_campaign_until_it_is_repeated():
    site, command = Steered(tidy(FILES)), c.Redo(campaign="reco", name="new", revision=1)
    STATES["done"](site)
    site._ask(site.engine.withdraw, command)
    site.fail_over(gap_s=200)
    status = look(site)
    assert status.campaigns[0].state == "held"
    assert "carousel redo reco --name NEW --revision 1" in status.alarms[0]
    give(site, command)
    site.wait(1_000)
    status = look(site)
    assert (status.campaigns[0].state, status.campaigns[0].redone, status.alarms) == ("done", 6, [])


def test_redoing_a_lost_output_ends_its_alarm_and_deleting_it_does_not():
    site = Steered(tidy(FILES))
    STATES["done"](site)
    winner, outputs = int(site.catalog.campaigns[0].attempt[0]), site.engine.outputs
    for node in site.nodes.storage.values():
        if winner in node.outputs:
            node.report_rotten(node.outputs.pop(winner))
    site.wait(10)
    give(site, c.DeleteOutputs(campaign="reco", through=1))
    assert [alarm.kind for alarm in outputs.alarms()] == ["outputs_lost"]
    give(site, c.Redo(campaign="reco", name="new"), [0])
    site.wait(1_000)
    assert (outputs.alarms(), outputs.lost(0), look(site).campaigns[0].committed) == ([], 0, 6)


def test_no_kind_of_command_is_left_out():
    assert {type(command) for command, _ in commands("reco")} == set(get_args(c.AnyCommand))


def play(state, number, rng):
    site = Steered(tidy(FILES, 4), shares=[4] * 4, planning_s=rng.choice([0, 2]))
    STATES[state](site)
    command, tasks = commands("reco")[number]
    give(site, replace(command, dry_run=True), tasks)
    for _ in range(1 + FOLLOW_UPS):
        give(site, command, tasks)
        site.wait(rng.choice([0, 0, 1, 30]))
        look(site)
        name = rng.choice(["reco", *(campaign.name for campaign in site.catalog.campaigns)])
        command, tasks = rng.choice(commands(name))
    site.wait(200)
    look(site)
    return site


@pytest.mark.parametrize("state", STATES)
def test_every_command_and_some_more_at_random(state):
    for number in range(len(commands("reco"))):
        site = play(state, number, Random(f"{state} {number}"))
        answers = site.replies.values()
        assert answers and all(isinstance(x, c.Outcome | CarouselError) for x in answers)
