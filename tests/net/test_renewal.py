"""Running servers and callers take up renewed secrets."""

import time

import pytest

from carousel.errors import BadInput, Forbidden
from carousel.net import http, renewal, security, wire
from carousel.site import credentials
from tests.support.sites import fake_leader, make_site


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(renewal, "LOOK_S", 0)
    return make_site(tmp_path, tls=True)


def test_an_old_token_lasts_for_the_overlap_and_no_longer(site, monkeypatch):
    roles, tokens, began = renewal.Roles(site), [], time.time()
    for overlap_s in (100, 1_000):
        tokens.append(security.token(site, "worker"))
        credentials.renew(site, "worker", overlap_s)
    tokens.append(security.token(site, "worker"))
    for later_s, ended in ((0, 0), (500, 1), (5_000, 2)):
        monkeypatch.setattr(time, "time", lambda later_s=later_s: began + later_s)
        assert list(map(roles.of, tokens)) == [None] * ended + ["worker"] * (3 - ended)


def test_with_no_overlap_every_earlier_token_ends_at_once(site):
    roles, first = renewal.Roles(site), security.token(site, "node")
    credentials.renew(site, "node", 1_000)
    second = security.token(site, "node")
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
