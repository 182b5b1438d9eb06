"""Running servers and callers take up renewed secrets."""

import asyncio
import filecmp
import itertools
import shutil
import time
from contextlib import nullcontext

import pytest

from carousel.config import Site
from carousel.consensus import backup
from carousel.errors import BadInput, Conflict, Forbidden
from carousel.net import http, renewal, security, wire
from carousel.net.search import Search
from carousel.site import credentials
from carousel.site.bundle import bundle
from carousel.storage.readers import Readers
from tests.support.sites import fake_leader, make_site


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(renewal, "LOOK_S", 0)
    return make_site(tmp_path, tls=True)


def test_an_old_token_lasts_for_the_overlap_and_no_longer(site, monkeypatch):
    roles, tokens, began = renewal.Roles(site), [], time.time()
    for overlap_s in (100, 1_000):
        tokens.append(security.tokens(site, "worker").newest)
        credentials.renew(site, "worker", overlap_s)
    tokens.append(security.tokens(site, "worker").newest)
    for later_s, ended in ((0, 0), (500, 1), (5_000, 2)):
        monkeypatch.setattr(time, "time", lambda later_s=later_s: began + later_s)
        assert list(map(roles.of, tokens)) == [None] * ended + ["worker"] * (3 - ended)


def test_a_running_client_changes_to_the_new_token_for_fetching_too(site, monkeypatch):
    credentials.renew(site, "operator", 100)
    token, readers, began = renewal.token(site, "fetch:operator"), Readers(site), time.time()
    for later_s in (0, 200):
        monkeypatch.setattr(time, "time", lambda later_s=later_s: began + later_s)
        assert readers.identify(token()).role == "operator"


def test_a_second_renewal_gives_its_whole_overlap_to_servers_with_the_first(site, monkeypatch):
    credentials.renew(site, "node", 100)
    bundle(site, ["c1"], site.folder / "c1")
    credentials.renew(site, "all", 100_000)
    servers, began = [renewal.Roles(Site(site.folder / "c1")), renewal.Roles(site)], time.time()
    for later_s in (0, 70, 200, 90_000):
        monkeypatch.setattr(time, "time", lambda later_s=later_s: began + later_s)
        assert [it.of(security.token(site, "node")) for it in servers] == ["node"] * 2


def test_a_token_that_is_copied_alone_is_not_shown_before_its_time(site, monkeypatch):
    bundle(site, ["worker"], site.folder / "w1")
    machine, began = Site(site.folder / "w1"), time.time()
    old = (token := renewal.token(machine, "worker"))()
    credentials.renew(site, "worker", 1_000)
    shutil.copy(security.token_path(site, "worker"), machine.secrets)
    assert token() == old
    monkeypatch.setattr(time, "time", lambda: began + 900)
    assert token() == security.tokens(site, "worker").newest


def test_a_bundle_renews_nothing(site):
    bundle(site, ["viewer"], site.folder / "viewer")
    with pytest.raises(Forbidden, match="is a bundle"):
        credentials.renew(Site(site.folder / "viewer"), "viewer")
    assert security.token(Site(site.folder / "viewer"), "viewer") == security.token(site, "viewer")


async def test_a_named_token_is_forbidden_a_backup(site):
    security.token_path(site, "operator").rename(security.token_path(site, "personal"))
    with pytest.raises(Forbidden, match="own operator token"):
        await backup.download(site, site.folder / "backup.tar")


def test_with_no_overlap_every_earlier_token_ends_at_once(site):
    roles, first = renewal.Roles(site), security.token(site, "node")
    credentials.renew(site, "node", 1_000)
    second = security.tokens(site, "node").newest
    credentials.renew(site, "node")
    assert [roles.of(it) for it in (first, second)] == [None, None]


@pytest.mark.parametrize("text", [b"", b"0123", b"\xff\xfe", b"0" * 64 + b" soon"])
def test_a_half_copied_file_changes_nothing_and_stops_a_start(site, text):
    roles = renewal.Roles(site)
    security.digest_path(site, "node").write_bytes(text)
    assert roles.of(security.token(site, "node")) == "node"
    with pytest.raises(BadInput, match="copy it again"):
        renewal.Roles(site)


async def test_a_caller_shows_its_new_token_and_the_old_is_refused(site):
    url, old = site.url(site.coordinator("c1")) + wire.PATH, security.token(site, "node")
    async with fake_leader(site), http.session(site, "node") as session:
        credentials.renew(site, "node")
        async with session.get(url) as reply:
            await http.check(reply)
        async with session.get(url, headers={"Authorization": f"Bearer {old}"}) as reply:
            with pytest.raises(Forbidden):
                await http.check(reply)


def test_a_certificate_is_taken_up_only_together_with_its_key(site):
    files = security.node_files(site, "c1")
    current = renewal.certificate(site, "c1", lambda: security.server_ssl(site, "c1"))
    before, old_key = current(), files.key.read_bytes()
    credentials.renew(site, "c1")
    new_key = files.key.read_bytes()
    files.key.write_bytes(old_key)
    assert current() is before
    time.sleep(0.02)  # for the file's time to differ
    files.key.write_bytes(new_key)
    assert current() is not before


async def reaches(caller: Site, server: Site) -> None:
    async with http.session(caller, "node") as session:
        await ask(session, server)


async def ask(session, server: Site) -> None:
    url = server.url(server.coordinator("c1"))
    async with fake_leader(server):
        try:
            async with session.get(url + wire.PATH, headers={"Connection": "close"}) as reply:
                await http.check(reply)
        except http.UNREACHABLE as error:
            raise http.explain(url, error) from None


def copy_of(site: Site, folder) -> Site:
    return Site(shutil.copytree(site.folder, folder / "copy"))


async def test_in_an_overlap_machines_with_old_and_new_files_accept_each_other(
    site, tmp_path_factory
):
    old = copy_of(site, tmp_path_factory.mktemp("old"))
    credentials.renew(site, "all", 1_000)
    credentials.renew(site, "c1")
    same = [
        it.name
        for it in old.secrets.rglob("*.*")
        if filecmp.cmp(it, site.secrets / it.relative_to(old.secrets), shallow=False)
    ]
    assert same == []
    for caller, server in itertools.product((old, site), repeat=2):
        await reaches(caller, server)
    with pytest.raises(Conflict, match="overlap lasts until"):
        credentials.renew(site, "all", 1_000)


async def test_a_running_caller_takes_up_a_new_authority_and_forgets_the_old(
    site, tmp_path_factory
):
    old = copy_of(site, tmp_path_factory.mktemp("old"))
    async with http.session(site, "node") as session:
        await ask(session, old)
        credentials.renew(site, "all")
        await ask(session, site)
        with pytest.raises(http.Untrusted):
            await ask(session, old)


async def test_after_the_overlap_the_old_authority_is_said_to_have_expired(site, tmp_path_factory):
    old = copy_of(site, tmp_path_factory.mktemp("old"))
    credentials.renew(site, "all", 1.5)
    await asyncio.sleep(2.6)
    await reaches(site, site)
    for caller, server in ((old, site), (site, old)):
        with pytest.raises(http.Untrusted, match="certificate has expired"):
            await reaches(caller, server)
    shutil.copy(site.secrets / "ca.pem", old.secrets)
    with pytest.raises(Forbidden, match="was replaced, and expired at"):
        await reaches(old, site)


def test_only_a_node_that_was_never_accepted_gives_up_for_a_certificate(site):
    for was_accepted in (False, True):
        search = Search(site, None, may_detour=False)
        if was_accepted:
            search.note(search.urls[0], None)
        with nullcontext() if was_accepted else pytest.raises(Forbidden):
            for url in search.urls:
                search.note(url, http.Untrusted("it has expired"))
