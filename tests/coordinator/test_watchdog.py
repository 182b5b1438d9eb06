"""A loop that was missed, or an error, in work that only reads: it fails alone."""

import asyncio
import threading
import time
from contextlib import suppress

import pytest
from msgspec.structs import replace

from carousel.coordinator import failing_rows, growth, inquiries, watchdog
from carousel.core import status
from carousel.core.campaigns.controls import Controls
from carousel.errors import CarouselError
from tests.support.planted import (
    alarms,
    impatient,
    raises,
    spins,
    terms_of,
    until_alarm,
)
from tests.support.requests import PAUSE, small
from tests.support.sites import until

pytestmark = pytest.mark.unforeseen


@pytest.mark.parametrize("fault", [spins, raises])
async def test_a_row_of_status_fails_alone(tmp_path, monkeypatch, fault):
    terms, own_row = terms_of(monkeypatch), status._Rows._own_row

    def failing(rows, queue):
        if queue.campaign.name == "reco":
            fault(monkeypatch)
        return own_row(rows, queue)

    async with small(tmp_path) as (_, client):
        with monkeypatch.context() as patch:
            patch.setattr(status._Rows, "_own_row", failing)
            rows = {row.name: row for row in (await client.status()).campaigns}
            assert (rows["done"].state, rows["done"].committed) == ("done", 5)
            assert (rows["reco"].state, rows["reco"].open) == ("running", 5)
            assert "cannot be worked out" in rows["reco"].why.message
            assert await alarms(client, "leader_work_failing") == ["the status of reco"]
            assert (await client.command(PAUSE)).changed
        monkeypatch.setattr(failing_rows, "TRY_AGAIN_S", 0)
        assert await alarms(client, "leader_work_failing") == []
    assert len(terms) == 1


async def test_a_chore_that_spins_fails_alone(tmp_path, monkeypatch):
    terms = terms_of(monkeypatch)
    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(growth, "_open_campaigns", lambda _: spins(monkeypatch))
        await until_alarm(client, "leader_work_failing")
        assert (await client.command(PAUSE)).changed
    assert len(terms) == 1


async def test_a_question_that_spins_again_is_interrupted_sooner(tmp_path, monkeypatch):
    terms = terms_of(monkeypatch)

    def detail(leading, campaign):
        with impatient(monkeypatch, longest_s.pop()):
            while True:
                pass

    longest_s = [float("inf"), 0.05]
    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(inquiries, "detail", detail)
        while longest_s:
            with pytest.raises(CarouselError, match="LongTurn"):
                await client.detail("reco")
    assert len(terms) == 1


@pytest.mark.parametrize("fault", [spins, raises])
@pytest.mark.parametrize("is_later", [False, True], ids=["at once", "in a later turn"])
async def test_a_dry_run_fails_alone(tmp_path, monkeypatch, fault, is_later):
    terms = terms_of(monkeypatch)

    def work_out(*_):
        yield from [10**9] * 3
        fault(monkeypatch)

    async with small(tmp_path) as (_, client):
        planted = (
            ("_work_out", work_out) if is_later else ("_change", lambda *_: fault(monkeypatch))
        )
        monkeypatch.setattr(Controls, *planted)
        with pytest.raises(CarouselError, match=r"LongTurn|ValueError"):
            await client.command(replace(PAUSE, dry_run=True))
        assert (await client.status()).campaigns[1].state == "running"
    assert len(terms) == 1


async def test_no_interrupted_change_reaches_the_log(tmp_path, monkeypatch):
    terms, command = terms_of(monkeypatch), Controls.command

    def half_done(*arguments):
        command(*arguments)
        with suppress(Exception):
            spins(monkeypatch)

    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(Controls, "command", half_done)
        asking = asyncio.create_task(client.command(PAUSE))
        await until(lambda: len(terms) > 1)
        asking.cancel()
        await asyncio.gather(asking, return_exceptions=True)
        assert (await client.status()).campaigns[1].state == "running"


async def test_a_turn_that_waits_for_the_machine_is_not_interrupted(tmp_path, monkeypatch):
    """Another thread uses the CPU meanwhile, for far longer than a turn may."""
    terms, command = terms_of(monkeypatch), Controls.command

    def burn():
        while time.thread_time() < 10 * watchdog.LOOK_S:
            pass

    def starved(*arguments):
        terms[0]._watchdog._turned_cpu_s = time.thread_time()
        with impatient(monkeypatch, 3 * watchdog.LOOK_S):
            (other := threading.Thread(target=burn)).start()
            other.join()
        command(*arguments)

    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(Controls, "command", starved)
        assert (await client.command(PAUSE)).changed
    assert len(terms) == 1


async def test_a_crowd_of_short_calls_is_no_long_turn(monkeypatch):
    async def call():
        until_s = time.thread_time() + watchdog.LOOK_S
        while time.thread_time() < until_s:
            pass

    looks = []
    monkeypatch.setattr(watchdog.Watchdog, "_look", lambda *_: looks.append(1))
    with impatient(monkeypatch, 10 * watchdog.LOOK_S), watchdog.Watchdog(is_lone=False).watching():
        await asyncio.gather(*(call() for _ in range(20)))
    assert not looks
