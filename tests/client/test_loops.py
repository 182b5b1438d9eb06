"""A program that makes a client for each call."""

import multiprocessing
import subprocess
import sys
import threading

import pytest

from carousel.client import AsyncClient, Client, loops
from carousel.errors import BadInput, Unavailable
from carousel.net import security
from tests.support.sites import PATIENCE_S, eventually, make_site


@pytest.fixture
def site(tmp_path, monkeypatch):
    """Its clients answer `hooks` with their thread and their role. One has just been closed."""

    async def hooks(client):
        client._transport.has_answered = True
        return threading.current_thread(), client.role

    monkeypatch.setattr(AsyncClient, "_get", lambda client, *_: hooks(client))
    monkeypatch.setattr(loops, "KEPT_S", 600)
    call(site := make_site(tmp_path / "cluster"))
    yield site
    loops._stop_the_idle()


def call(site):
    with Client(site.folder) as client:
        return client.hooks()


def test_the_next_client_takes_over_and_the_closed_one_stays_closed(site):
    with Client(site.folder) as first:
        used = first.hooks()
    with Client(site.folder) as second:
        first.close()
        assert second.hooks() == used != call(site)
        with pytest.raises(BadInput, match="closed"):
            first.hooks()


def test_a_client_that_is_dropped_unclosed_leaves_no_thread(site):
    thread, _ = Client(site.folder).hooks()
    thread.join(PATIENCE_S)
    assert not thread.is_alive()


def test_a_closed_client_that_is_dropped_does_not_stop_its_successor(site):
    with Client(site.folder) as first:
        used = first.hooks()
    with Client(site.folder) as second:
        del first
        assert second.hooks() == second.hooks() == used


def test_a_new_token_is_used_at_once(site):
    thread, role = call(site)
    security.token_path(site, "operator").rename(security.token_path(site, "personal"))
    assert (role, call(site)[1], thread.is_alive()) == ("operator", "personal", False)


def test_a_cluster_that_has_stopped_is_not_waited_for(site):
    with Client(site.folder, patience_s=600) as client:
        client.hooks()
    with Client(site.folder, 600) as client, pytest.raises(Unavailable, match="carousel up"):
        client.submit_upload(None)


def test_a_forked_child_takes_over_nothing(site):
    call(site)
    (child := multiprocessing.get_context("fork").Process(target=call, args=[site])).start()
    child.join(PATIENCE_S)
    child.kill()
    assert child.exitcode == 0


def test_a_thread_that_nobody_takes_over_ends(site, monkeypatch):
    monkeypatch.setattr(loops, "KEPT_S", 0.1)
    monkeypatch.setattr(loops, "_left_at", float("inf"))
    thread, _ = call(site)
    eventually(lambda: not thread.is_alive())


async def test_an_answer_from_the_remembered_leader_makes_the_next_outage_worth_waiting_for(site):
    async def answer(url):
        return url

    async with AsyncClient(site.folder) as client:
        client._transport._leader = "the leader"
        client.begin_anew()
        assert await client._transport.with_leader(answer) == "the leader"
        assert client._transport.has_answered


INTERRUPTED = """
import asyncio, signal, sys, threading
from carousel.client import Client
signal.signal(signal.SIGINT, signal.default_int_handler)
import polars

async def press():
    while True:
        await asyncio.sleep(0.5)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
try:
    Client(sys.argv[1])._run(press())
except KeyboardInterrupt:
    print("interrupted", flush=True)
"""


def test_ctrl_c_ends_a_call_once_polars_is_imported(site):
    program = [sys.executable, "-c", INTERRUPTED, site.folder]
    ended = subprocess.run(program, capture_output=True, timeout=PATIENCE_S, check=False)
    assert ended.stdout == b"interrupted\n"
