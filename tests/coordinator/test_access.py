"""A campaign is held against the rights that its owner has now, at each command that extends it.

No storage node here delivers anything, so nothing connects to the endpoints.
"""

from contextlib import asynccontextmanager

import pytest
from msgspec.structs import replace

from carousel.client import AsyncClient
from carousel.config import CommandsConfig
from carousel.errors import BadInput, Conflict, Forbidden
from carousel.protocol import commands as c
from tests.support.requests import campaign, small

OPEN, OFFICIAL = "davs://localhost/helix", "davs://localhost/helix/official"
REDO = c.Redo(campaign="done", name="again", tasks=["0"])


@asynccontextmanager
async def as_ann(folder, group=None):
    async with small(folder) as (rig, client):
        with (rig.site.folder / "cluster.toml").open("a") as file:
            for url, groups in {OPEN: ["*"], OFFICIAL: ["production"]}.items():
                file.write(f'\n[[endpoint]]\nurl = "{url}"\ngroups = {groups}\n')
        await client.command(c.SetGroup(name="production"))
        await client.command(c.SetGroup(name="students", max_priority=0))
        await client.issue_token("ann", "owner", folder / "ann", group=group)
        async with AsyncClient(folder / "ann") as ann:
            yield client, ann


def new(folder, **settings):
    spec, tasks = campaign(folder, "new")
    return replace(spec, **settings), tasks


async def test_a_former_member_gets_nothing_new_from_the_group_that_her_file_names(tmp_path):
    async with as_ann(tmp_path, "production") as (client, ann):
        await ann.submit(new(tmp_path, group="production"))
        await client.command(c.RevokeToken(name="ann"))
        await client.issue_token("ann", "owner", tmp_path / "later")
        async with AsyncClient(tmp_path / "later") as later:
            for command in (
                c.Amend(campaign="new", destination=c.DestinationChange(url=OFFICIAL)),
                c.Amend(campaign="new", command=["other"]),
                c.Amend(campaign="new", priority=9),
                c.Redo(campaign="new", name="again", revision=1, command=["other"]),
            ):
                with pytest.raises(Forbidden):
                    await later.command(command)
            await later.command(c.Amend(campaign="new", priority=-1))
            await later.command(c.ChangeCampaign(campaign="new", verb="cancel"))


async def test_new_outputs_for_an_endpoint_take_the_right_to_it(tmp_path):
    async with as_ann(tmp_path) as (client, ann):
        await client.submit(new(tmp_path, destination=c.Destination(url=OFFICIAL)))
        await client.command(c.SetOwner(campaign="new", owner="ann"))
        for command in (
            amend := c.Amend(campaign="new", command=["other"]),
            c.Amend(campaign="new", settings=c.SettingsChange(env={"BASH_ENV": "hers"})),
            c.Redo(campaign="new", name="again", revision=1),
        ):
            with pytest.raises(Forbidden, match="credentials"):
                await ann.command(command)
        await ann.command(c.Amend(campaign="new", settings=c.SettingsChange(retries=9)))
        await ann.command(replace(amend, destination=c.DestinationChange(remove=True)))


async def test_a_path_cannot_lead_into_a_closed_endpoint(tmp_path):
    async with as_ann(tmp_path, "students") as (client, ann):
        offer = new(tmp_path, destination=c.Destination(url=OPEN, path="official/{task}/{file}"))
        with pytest.raises(Forbidden, match=OFFICIAL):
            await ann.submit(offer)
        with pytest.raises(BadInput, match="put that in `url`"):
            await client.submit(offer)


async def test_a_destination_in_the_archive_is_refused(tmp_path):
    async with small(tmp_path) as (rig, client):
        tape = CommandsConfig(root=str(tmp_path / "raw"), staged_bytes=1)
        rig.site.cluster = replace(rig.site.cluster, tape=tape)
        for url, path in (tape.root, "{file}"), (str(tmp_path), "raw/{file}"):
            with pytest.raises(BadInput, match="in the archive"):
                await client.submit(new(tmp_path, destination=c.Destination(url=url, path=path)))
        await client.submit(new(tmp_path, destination=c.Destination(url=f"{tape.root}-reco")))


async def test_an_ended_campaign_is_assigned_with_its_new_groups_highest_priority(tmp_path):
    async with as_ann(tmp_path, "students") as (client, _):
        await client.command(c.Amend(campaign="done", priority=1_000))
        outcome = await client.command(c.SetOwner(campaign="done", owner="ann"))
        assert (await client.campaign("done")).priority == 0
        assert "highest priority, 0" in outcome.message


async def test_a_redo_gets_its_groups_highest_priority_at_most(tmp_path):
    async with as_ann(tmp_path, "production") as (client, ann):
        await client.command(c.SetOwner(campaign="done", owner="ann"))
        await ann.command(c.Amend(campaign="done", priority=1_000))
        await client.command(c.SetGroup(name="production", max_priority=5))
        await ann.command(REDO)
        assert (await client.campaign("again")).priority == 5


async def test_a_submission_tells_nothing_of_anothers_campaign_of_its_name(tmp_path):
    async with as_ann(tmp_path) as (client, ann):
        await client.submit(new(tmp_path, env={"PIN": "1234"}))
        for guess in "1233", "1234":
            with pytest.raises(Conflict, match="belongs to the operators"):
                await ann.submit(new(tmp_path, env={"PIN": guess}))


async def test_assign_ends_the_former_owners_hooks_and_no_others(tmp_path, monkeypatch):
    monkeypatch.setattr("carousel.coordinator.webhooks.require_elsewhere", lambda _: None)
    async with as_ann(tmp_path) as (client, ann):
        for name in "done", "reco":
            await client.command(c.SetOwner(campaign=name, owner="ann"))
            hook = c.SetHook(name=name, campaign=name, on=["ends"], url="https://localhost/never")
            await ann.command(hook)
        await client.command(replace(hook, name="operators"))
        await client.command(c.SetOwner(campaign="reco", owner=None))
        assert {hook.name for hook in await client.hooks()} == {"done", "operators"}


async def test_a_redo_takes_the_right_to_the_endpoints_of_the_owners_steps(tmp_path):
    async with as_ann(tmp_path) as (client, ann):
        step = {"name": "step", "command": ["true"], "inputs": {"outputs_of": "done"}}
        await client.submit(step | {"destination": {"url": OFFICIAL}})
        for name in "done", "step":
            await client.command(c.SetOwner(campaign=name, owner="ann"))
        with pytest.raises(Forbidden, match="credentials"):
            await ann.command(REDO)
