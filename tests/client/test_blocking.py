"""The blocking client, in the hands of ordinary Python."""

import multiprocessing
import threading
from types import SimpleNamespace

import pytest

from carousel.client import AsyncClient, Client
from carousel.errors import BadInput
from tests.support.sites import PATIENCE_S, make_site


@pytest.fixture
def client(tmp_path, monkeypatch):
    """Its one campaign has ended at the third look."""
    endings = iter([None, None, "done"])

    async def rows(*_):
        why = SimpleNamespace(limit="tape")
        facts = {"name": "reco", "redoes": None, "stalled_s": None, "why": why}
        return [SimpleNamespace(**facts, ending=next(endings))]

    monkeypatch.setattr(AsyncClient, "_rows", rows)
    return Client(make_site(tmp_path / "cluster"))


def refused(call):
    with pytest.raises(BadInput, match="another Client"):
        call()


def test_names_from_a_generator_are_waited_for(client):
    with client:
        assert [one.ending for one in client.wait(name for name in ["reco"])] == ["done"]


def test_a_watch_that_calls_its_own_client_is_refused(client):
    answers = []

    def wait():
        answers.extend(client.wait("reco", watch=lambda _: refused(client.hooks)))

    (caller := threading.Thread(target=wait, daemon=True)).start()
    caller.join(PATIENCE_S)
    assert [one.ending for one in answers] == ["done"]
    client.close()


def test_a_forked_child_that_calls_its_parents_client_is_refused(client):
    child = multiprocessing.get_context("fork").Process(target=refused, args=[client.hooks])
    with client:
        child.start()
        child.join(PATIENCE_S)
        child.kill()
        assert child.exitcode == 0
