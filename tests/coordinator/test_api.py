"""What a caller with no client of ours sees: curl, a browser, or a script."""

import asyncio
from contextlib import AsyncExitStack

import aiohttp
import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request

from carousel.client import AsyncClient
from carousel.coordinator import access, calls
from carousel.coordinator import node as coordinator
from carousel.net import http, security
from carousel.protocol import commands as c
from tests.support.logs import needs_etcd, serve_witness
from tests.support.requests import PAUSE, RESUME, head, post, small
from tests.support.sites import PATIENCE_S, make_site, running

BODY = msgspec.json.encode(PAUSE)


def session_of(site, token: str) -> aiohttp.ClientSession:
    headers = {"Authorization": f"Bearer {token}"}
    return aiohttp.ClientSession(site.url(site.coordinator("c1")), headers=headers)


async def get(rig, path: str, token: str) -> tuple[str, str]:
    async with session_of(rig.site, token) as session, session.get(path) as reply:
        return reply.content_type, await reply.text()


async def test_only_its_owner_and_operators_read_the_values_of_a_campaigns_env(tmp_path):
    async with small(tmp_path) as (rig, client):
        tokens = {role: security.token(rig.site, role) for role in ("viewer", "operator")}
        for name, role in {"alice": "owner", "bob": "owner", "carol": "reader"}.items():
            tokens[name] = f"{security.PERSONAL_PREFIX}{name}"
            digest = security.digest(tokens[name])
            await client.command(c.IssueToken(name=name, role=role, sha256=digest))
        await client.command(c.SetOwner(campaign="reco", owner="alice"))
        change = c.SettingsChange(env={"PASSWORD": "made-up"})
        await client.command(c.Amend(campaign="reco", settings=change))
        for who, token in tokens.items():
            _, text = await get(rig, "/v1/campaigns/reco", token)
            assert "PASSWORD" in text and ("made-up" in text) == (who in ("operator", "alice"))
        for path in ("/v1/status", "/v1/decisions", "/v1/story?campaign=reco&task=0"):
            assert "made-up" not in (await get(rig, path, tokens["viewer"]))[1]


async def test_the_error_for_a_long_address_is_json(tmp_path):
    async with small(tmp_path) as (rig, _):
        token = security.token(rig.site, "viewer")
        kind, text = await get(rig, "/v1/campaigns/" + "x" * 9_000, token)
        assert kind == "application/json" and "8190" in msgspec.json.decode(text)["message"]


@needs_etcd
async def test_a_follower_answers_head_as_it_does_get(tmp_path):
    site = make_site(tmp_path / "cluster", coordinators=3)
    async with AsyncExitStack() as stack:
        for name in site.cluster.witnesses:
            await stack.enter_async_context(running(serve_witness(site, name)))
        for one in site.cluster.coordinator:
            await stack.enter_async_context(
                running(coordinator.run(site, one.name, site.data(one.name)))
            )
        client = await stack.enter_async_context(AsyncClient(site))
        token = {"Authorization": f"Bearer {security.token(site, 'viewer')}"}
        session = await stack.enter_async_context(aiohttp.ClientSession(headers=token))
        await client.status()
        async with asyncio.timeout(PATIENCE_S):
            for one in site.cluster.coordinator:
                while True:
                    async with session.head(f"{site.url(one)}/v1/status") as reply:
                        if reply.status == 200:
                            break
                    await asyncio.sleep(0.1)
                assert reply.content_type == "application/json"


async def arrive(rig, connection) -> bytes:
    reader, writer = connection
    writer.write(head(security.token(rig.site, "operator"), BODY) + BODY)
    answer = await reader.readline()
    writer.close()
    return answer


def connect(rig):
    return asyncio.open_connection("127.0.0.1", rig.site.coordinator("c1").port)


async def test_a_late_copy_of_a_plain_call_does_not_undo_a_later_call(tmp_path):
    async with small(tmp_path) as (rig, client):
        late = await connect(rig)
        assert await post(rig, BODY, {}) == 200
        await client.command(RESUME)
        assert b" 503 " in await arrive(rig, late)
        assert (await client.campaign("reco")).state != "paused"


@pytest.mark.parametrize("overtaken", [False, True])
async def test_a_slow_plain_call_is_refused_only_if_overtaken(tmp_path, monkeypatch, overtaken):
    monkeypatch.setattr(calls, "LATE_S", 0, raising=False)
    async with small(tmp_path) as (rig, client):
        late = await connect(rig)
        await client.status()
        if overtaken:
            await client.command(c.Limit(drives=1))
        assert (b" 503 " if overtaken else b" 200 ") in await arrive(rig, late)
        assert ((await client.campaign("reco")).state == "paused") != overtaken


async def test_a_script_that_keeps_its_connections_is_never_taken_for_late(tmp_path, monkeypatch):
    monkeypatch.setattr(calls, "LATE_S", 0, raising=False)
    async with (
        small(tmp_path) as (rig, client),
        session_of(rig.site, security.token(rig.site, "operator")) as session,
    ):
        for _ in range(3):
            async with session.post("/v1/commands", data=BODY) as reply:
                assert (await reply.json())["changed"]
            async with session.get("/v1/status") as reply:
                await reply.read()
            await client.command(RESUME)


async def test_a_call_that_is_only_just_late_does_not_undo_a_later_call(tmp_path, monkeypatch):
    monkeypatch.setattr(calls, "LATE_S", PATIENCE_S)  # however slow the machine is
    async with small(tmp_path) as (rig, client):
        await client.command(PAUSE)
        late = await connect(rig)
        await client.status()
        await client.command(RESUME)
        await arrive(rig, late)
        assert (await client.campaign("reco")).state != "paused"


async def test_calls_that_run_side_by_side_pass_each_other(tmp_path, monkeypatch):
    monkeypatch.setattr(calls, "LATE_S", PATIENCE_S)
    async with small(tmp_path) as (rig, client):
        slower = await connect(rig)
        await client.status()
        await client.command(c.Limit(drives=1))
        assert b" 200 " in await arrive(rig, slower)


def tasks(verb, name):
    return c.ChangeTasks(campaign="reco", verb=verb, tasks=[name])


@pytest.mark.parametrize(
    ("late", "later", "undoes"),
    [
        (c.Amend(campaign="reco", priority=1), c.Amend(campaign="reco", priority=2), True),
        (c.Limit(drives=1), c.Limit(drives=2), True),
        (c.ChangeNode(node="s1", verb="drain"), c.ChangeNode(node="s1", verb="undrain"), True),
        (c.SetHook(name="pager", url="https://example.org"), c.RemoveHook(name="pager"), True),
        (("inventory add", "inventory"), ("inventory retire", "inventory"), True),
        (tasks("defer", "a"), tasks("retry", "a"), True),
        (tasks("retry", "a"), tasks("retry", "b"), False),
        (("submit one", "one"), ("submit two", "two"), False),
        (*[c.ChangeCampaign(campaign="reco", verb="pause")] * 2, False),
    ],
)
def test_only_changes_to_one_thing_can_undo_each_other(late, later, undoes):
    request = make_mocked_request("POST", "/")
    request[http.IDENTITY] = security.Identity("operator")

    def signed(change):
        if isinstance(change, tuple):
            return access.signature(request, *change)
        return access.command_signature(request, change)

    assert calls._may_undo(signed(late), signed(later)) == undoes
