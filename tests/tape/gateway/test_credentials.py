"""Tokens from a command, and certificates that run out or are revoked."""

import asyncio
import base64
import contextlib
import datetime as dt
import json
import os
import shutil
import signal
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from OpenSSL import crypto

from carousel.config import RestConfig
from carousel.errors import BadInput
from carousel.storage.access import credentials
from carousel.storage.access.credentials import Credentials
from carousel.tape.gateway.adapter import NotDone, Refused
from carousel.tape.rest.adapter import RestAdapter
from tests.support.sites import PATIENCE_S, make_site, until
from tests.support.tape import site_tls

DAY_S = 86_400


@pytest.fixture
def clock(monkeypatch):
    it = SimpleNamespace(now=time.time(), time=lambda: it.now, monotonic=lambda: it.now)
    monkeypatch.setattr(credentials, "time", it)
    return it


def with_keys(folder, **keys):
    return Credentials(RestConfig(url="https://tape.invalid", staged_bytes=1, **keys), folder)


def write_token(folder, expiry_s, **more):
    claims = base64.urlsafe_b64encode(json.dumps({"exp": expiry_s, **more}).encode()).decode()
    (folder / "next").write_text(token := f"head.{claims.rstrip('=')}.signature")
    return {"Authorization": f"Bearer {token}"}


async def comes_to_show(ours, headers):
    async with asyncio.timeout(PATIENCE_S):
        while await ours.headers() != headers:
            await asyncio.sleep(0.01)


async def test_a_token_is_renewed_half_way_and_outlasts_a_failing_command(tmp_path, clock):
    first = write_token(tmp_path, clock.now + 3_600)
    ours = with_keys(tmp_path, token_command=["sh", "-c", "echo >> runs; cat next"])
    assert await ours.headers() == first
    second = write_token(tmp_path, clock.now + 7_200)
    clock.now += 1_700
    assert await ours.headers() == first
    clock.now += 200
    await comes_to_show(ours, second)
    assert (tmp_path / "runs").read_text() == "\n\n" and not ours.warning()
    (tmp_path / "next").unlink()
    clock.now += 5_000
    assert await ours.headers() == second
    await until(ours.warning)
    assert await ours.headers() == second and "No such file" in ours.warning()
    clock.now += 400
    with pytest.raises(BadInput, match="token_command sh ended with status 1"):
        await ours.headers()


async def test_a_valid_token_serves_while_the_command_hangs(tmp_path, clock):
    first = write_token(tmp_path, clock.now + 3_600)
    script = "cat next || { sleep 600 & echo $! > new; mv new helper; wait; }"
    ours = with_keys(tmp_path, token_command=["sh", "-c", script])
    assert await ours.headers() == first
    (tmp_path / "next").unlink()
    clock.now += 1_900
    assert await asyncio.wait_for(ours.headers(), 5) == first
    await until((tmp_path / "helper").exists)
    helper = Path("/proc", (tmp_path / "helper").read_text().strip(), "cwd")
    await ours.aclose()
    await until(lambda: not helper.exists())


async def test_a_refused_token_is_not_shown_again_while_a_new_one_is_on_its_way(tmp_path, clock):
    write_token(tmp_path, clock.now + 3_600)
    ours = with_keys(tmp_path, token_command=["cat", "next"])
    await ours.headers()
    second = write_token(tmp_path, clock.now + 7_200)
    ours.refused()
    clock.now += 60
    assert await ours.headers() == second


async def test_a_command_may_leave_an_agent_running(tmp_path):
    script = "sleep 600 & echo $! > agent; echo opaque"
    ours = with_keys(tmp_path, token_command=["sh", "-c", script])
    try:
        assert await asyncio.wait_for(ours.headers(), 10) == {"Authorization": "Bearer opaque"}
    finally:
        os.kill(int((tmp_path / "agent").read_text()), signal.SIGKILL)


@pytest.mark.parametrize(
    ("command", "cause"),
    [
        (["no-such-program"], "cannot start"),
        (["echo", "secret words"], "should print a bearer token and nothing else$"),
        (["sleep", "30"], "has not ended"),
    ],
)
async def test_a_command_that_gives_no_token_is_explained(tmp_path, monkeypatch, command, cause):
    monkeypatch.setattr(credentials, "COMMAND_TIMEOUT_S", 0.1 if "sleep" in command else 60)
    with pytest.raises(BadInput, match=cause):
        await with_keys(tmp_path, token_command=command).headers()


@pytest.mark.parametrize("begins", ["iat", "nbf", "file"])
@pytest.mark.parametrize(
    ("life_s", "warned_s"), [(365 * DAY_S, 14 * DAY_S), (30 * DAY_S, 14 * DAY_S), (3_600, 360)]
)
def test_a_token_in_a_file_gets_a_warning(tmp_path, clock, life_s, warned_s, begins):
    """A short one is renewed by a timer, and must raise no alarm while that works."""
    ends_at = clock.now + life_s
    write_token(tmp_path, ends_at, **{begins: clock.now})
    os.utime(tmp_path / "next", (0, clock.now if begins == "file" else ends_at - 60))
    ours = with_keys(tmp_path, token_file="next")
    clock.now = ends_at - warned_s - 1
    assert not ours.warning()
    clock.now += 2
    assert f"the token in {tmp_path / 'next'} expires at" in ours.warning()
    (tmp_path / "next").write_text("opaque")
    assert not ours.warning()


def test_a_certificate_gets_a_warning_and_is_never_shown_once_it_has_expired(tmp_path, clock):
    _, files = site_tls(make_site(tmp_path / "other"), ask_certificate=True)
    ours = with_keys(tmp_path, certificate_file=str(files.certificate), key_file=str(files.key))
    assert not ours.warning()
    certificate = x509.load_pem_x509_certificate(files.certificate.read_bytes())
    clock.now = certificate.not_valid_after_utc.timestamp() - 600
    assert ours.context() and "expires at" in ours.warning()
    clock.now += 600
    with pytest.raises(BadInput, match="expired at"):
        ours.context()


@pytest.mark.parametrize("revoked", [False, True])
async def test_a_revoked_server_is_sent_nothing(tmp_path, revoked):
    tls, files = site_tls(make_site(tmp_path / "other"), ask_certificate=False)
    theirs = x509.load_pem_x509_certificate(files.certificate.read_bytes())
    authority = crypto.load_certificate(crypto.FILETYPE_PEM, files.authority.read_bytes())
    (stem := tmp_path / "hashed" / f"{authority.subject_name_hash():08x}").parent.mkdir()
    shutil.copy(files.authority, f"{stem}.0")
    now, calls = dt.datetime.now(dt.UTC), []
    entry = x509.RevokedCertificateBuilder(theirs.serial_number if revoked else 1, now).build()
    listed = x509.CertificateRevocationListBuilder(theirs.issuer, now, now, [], [entry])
    signed = listed.sign(ec.generate_private_key(ec.SECP256R1()), hashes.SHA256())
    stem.with_suffix(".r0").write_bytes(signed.public_bytes(serialization.Encoding.PEM))

    async def answer(request):
        calls.append(request.path)
        return web.Response(status=404)

    server = RawTestServer(answer, host="127.0.0.1")
    await server.start_server(ssl=tls)
    url = f"https://localhost:{server.port}"
    site = RestAdapter(RestConfig(url=url, staged_bytes=1, authorities="hashed"), tmp_path)
    async with server, contextlib.aclosing(site):
        with pytest.raises(NotDone if revoked else Refused, match="revoked" if revoked else "404"):
            await site.connect()
    assert bool(calls) != revoked


async def test_a_grid_client_is_given_the_certificate_but_not_the_token(tmp_path):
    _, files = site_tls(make_site(tmp_path / "other"), ask_certificate=True)
    (tmp_path / "token").write_text("opaque\n")
    keys = {"certificate_file": str(files.certificate), "key_file": str(files.key)}
    ours = with_keys(tmp_path, token_file="token", authorities=str(files.authority), **keys)
    shutil.rmtree(ours.environment()["X509_CERT_DIR"])  # as a cleaner of /tmp would
    found, store = ours.environment(), crypto.X509Store()
    store.load_locations(None, found.pop("X509_CERT_DIR"))
    signed = crypto.load_certificate(crypto.FILETYPE_PEM, files.certificate.read_bytes())
    crypto.X509StoreContext(store, signed).verify_certificate()
    assert found == {
        "X509_USER_CERT": str(files.certificate),
        "X509_USER_KEY": str(files.key),
        "XrdSecGSICREATEPROXY": "0",
    }


async def test_nodes_trust_both_the_systems_file_and_its_folder(tmp_path, monkeypatch):
    one, other = (site_tls(make_site(tmp_path / it), False)[1].authority for it in "ab")
    (hashed := tmp_path / "hashed").mkdir()
    shutil.copy(one, hashed / "00000000.0")
    shutil.copy(other, hashed / "11111111.0")
    monkeypatch.setenv("SSL_CERT_FILE", str(one))
    monkeypatch.setenv("SSL_CERT_DIR", str(hashed))
    trusted = (await with_keys(tmp_path).trust()).authorities
    assert [trusted.count(it.read_bytes()) for it in (one, other)] == [1, 1]
