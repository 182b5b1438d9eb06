"""Operators' commands: safe to repeat, and true about what they free."""

import pytest
from msgspec.structs import replace

from carousel.errors import BadInput, Conflict, NotFound
from carousel.protocol import commands as c
from tests.support.core import FILE_BYTES, Harness


@pytest.fixture
def core() -> Harness:
    core = Harness()
    core.submit("reco", [[0, 1], [1, 2], [3]])
    core.submit("calib", [[2], [4]])
    return core


@pytest.mark.parametrize(
    ("command", "tasks"),
    [
        (c.ChangeCampaign(campaign="reco", verb="pause"), None),
        (c.ChangeCampaign(campaign="reco", verb="suspend"), None),
        (c.ChangeCampaign(campaign="reco", verb="cancel"), None),
        (c.ChangeTasks(campaign="reco", verb="abandon"), [0, 0, 2]),
        (c.ChangeTasks(campaign="reco", verb="defer"), [1]),
        (c.Amend(campaign="reco", priority=3, command=["fixed"]), None),
        (c.Limit(drives=2, buffer_bytes=500), None),
        (c.HoldCartridge(cartridge="T1", reason="noisy"), None),
        (c.DrainWorker(host="host"), None),
        (c.ChangeNode(node="s1", verb="drain"), None),
    ],
)
def test_a_dry_run_and_a_repeat_change_nothing(core, command, tasks):
    before = core.catalog.files.claims.copy()
    forecast = core.command(replace(command, dry_run=True), tasks)
    assert (core.catalog.files.claims == before).all()
    outcome = core.command(command, tasks)
    assert outcome.changed
    assert (forecast.tasks, forecast.freed_bytes) == (outcome.tasks, outcome.freed_bytes)
    assert outcome.freed_files == ((before > 0) & (core.catalog.files.claims == 0)).sum()
    assert not core.command(command, tasks).changed


def test_cancelling_leaves_the_files_that_another_campaign_reads(core):
    outcome = core.command(c.ChangeCampaign(campaign="reco", verb="cancel"))
    assert outcome.freed_bytes == 3 * FILE_BYTES
    assert core.catalog.files.claims[:5].tolist() == [0, 0, 1, 0, 1]
    assert isinstance(core.command(c.ChangeCampaign(campaign="reco", verb="resume")), Conflict)


def test_submitting_again_is_harmless_but_other_content_is_refused(core):
    assert not core.submit("calib", [[2], [4]]).changed
    assert "other tasks" in str(core.submit("calib", [[2]]))
    assert "other settings" in str(core.submit("calib", [[2], [4]], retries=9))
    assert len(core.catalog.campaigns) == 2


def test_bad_requests_are_refused(core):
    assert isinstance(core.submit("other", [[0]], pools=["moon"]), BadInput)
    assert isinstance(core.command(c.Limit(buffer_bytes=901)), BadInput)
    assert isinstance(core.command(c.HoldCartridge(cartridge="nope")), NotFound)
    assert isinstance(core.command(c.Amend(campaign="nope")), NotFound)
