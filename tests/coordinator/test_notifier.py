"""A leader that stood still after it was confirmed gives no notice unless it still leads."""

import json
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from aiohttp import test_utils, web

from carousel.coordinator import notifier
from carousel.coordinator.leader import Leader
from carousel.errors import Unavailable
from carousel.protocol.alarms import Alarm
from carousel.protocol.commands import SetHook
from carousel.protocol.people import Notice
from tests.support.requests import small
from tests.support.sites import until

PAUSE_S = 7


@pytest.mark.parametrize("is_webhook", [False, True])
@pytest.mark.parametrize("is_replaced", [False, True])
async def test_only_a_replaced_leader_keeps_a_notice_back(
    tmp_path, monkeypatch, is_replaced, is_webhook
):
    told, leader, confirmed = tmp_path / "told", MagicMock(), []

    async def take(request):
        told.write_bytes(await request.read())
        return web.Response()

    async def confirm_late():
        if is_replaced and confirmed:
            raise Unavailable("the leader has changed")
        confirmed.append(PAUSE_S)

    clock = SimpleNamespace(monotonic=lambda: sum(confirmed))
    monkeypatch.setattr(notifier, "time", clock, raising=False)
    async with test_utils.RawTestServer(take) as server:
        target = {"url": str(server.make_url("/"))} if is_webhook else {"program": ["tee", "told"]}
        spec, queue = SetHook(name="hook", **target), [Notice(id="1", event="test", at=0, text="")]
        leader.engine.notices.hooks = {"hook": SimpleNamespace(spec=spec, queue=queue, maker="")}
        leader.engine.context.catalog.site.restored_floor = 0
        leader.confirm, leader.feed = confirm_late, lambda *_: queue.pop()
        site = SimpleNamespace(folder=tmp_path, cluster=SimpleNamespace(label="helix"))
        await notifier.Notifier(site, leader, None)._send(spec)
    assert not told.exists() if is_replaced else json.loads(told.read_text())["id"] == "1"


async def test_a_command_takes_a_notice_that_is_too_long_for_an_environment(tmp_path, monkeypatch):
    leaders, run, told, words = [], Leader.run, tmp_path / "told", "/folder" * 20_000
    monkeypatch.setattr(Leader, "run", lambda self: leaders.append(self) or run(self))
    async with small(tmp_path) as (_, client):
        leaders[-1].engine.context.raise_alarm(Alarm("files_not_taken_in", "reco", words))
        script = f"cat > {told}.part; mv {told}.part {told}"
        await client.command(SetHook(name="hook", campaign="reco", program=["sh", "-c", script]))
        await until(told.exists)
    assert words in json.loads(told.read_text())["text"]
