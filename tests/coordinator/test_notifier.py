"""A leader that stood still after it was confirmed gives no notice unless it still leads."""

import json
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from aiohttp import test_utils, web

from carousel.coordinator import notifier
from carousel.errors import Unavailable
from carousel.protocol.commands import SetHook
from carousel.protocol.people import Notice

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
        await notifier.Notifier(leader, None, tmp_path)._send(spec)
    assert not told.exists() if is_replaced else json.loads(told.read_text())["id"] == "1"
