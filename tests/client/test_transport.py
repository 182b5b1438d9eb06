"""How a client finds the leader."""

from carousel.client import transport
from carousel.protocol.status import CoordinatorStatus


async def test_a_new_client_first_asks_the_leader_that_its_process_last_found(site, monkeypatch):
    async def member(_, url):
        asked.append(url)
        role = "leader" if url == leader else "follower"
        return transport._Answer(CoordinatorStatus(name=url, role=role, sequence=1))

    async def find() -> str:
        asked.clear()
        way = transport.Transport(site, "viewer", patience_s=0)
        try:
            return await way._find_leader()
        finally:
            await way.close()

    asked, leader = [], "c"
    monkeypatch.setattr(transport.Transport, "_member", member)
    monkeypatch.setattr(site, "coordinator_urls", lambda: {name: name for name in "abc"})
    assert await find() == "c" and asked == [*"abc"]
    with monkeypatch.context() as patch:
        patch.setattr(transport, "HEAD_START_S", 600)
        assert await find() == "c" and asked == ["c"]
    leader = "a"
    assert await find() == "a"


async def test_just_after_a_search_a_new_client_makes_none_unless_it_is_refused(site, monkeypatch):
    async def member(_, url):
        asked.append(url)
        role = "leader" if url == leader else "follower"
        return transport._Answer(CoordinatorStatus(name=url, role=role, sequence=1))

    async def attempt(url: str) -> str:
        if url != leader:
            raise transport.Unavailable("it does not lead")
        return url

    async def call() -> str:
        asked.clear()
        way = transport.Transport(site, "viewer", patience_s=0)
        try:
            return await way.with_leader(attempt)
        finally:
            await way.close()

    asked, leader = [], "c"
    monkeypatch.setattr(transport, "FRESH_S", 600)
    monkeypatch.setattr(transport.Transport, "_member", member)
    monkeypatch.setattr(site, "coordinator_urls", lambda: {name: name for name in "abc"})
    assert await call() == "c" and asked
    assert await call() == "c" and not asked
    leader = "a"
    assert await call() == "a"
