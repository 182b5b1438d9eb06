"""The gateway, a storage node's download and a delivery give one verdict on a server."""

import asyncio
import contextlib
import datetime as dt
import os
import ssl

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from OpenSSL import crypto

from carousel.config import DoorConfig, Endpoint
from carousel.errors import Unavailable
from carousel.net.ports import free_port
from carousel.storage.access import credentials
from carousel.storage.destinations.dav_client import DavClient
from carousel.storage.trusts import Trusts
from carousel.tape.gateway.door import Door
from carousel.transfer import wire
from carousel.transfer.wire import SourceBroke
from tests.support.sites import make_site
from tests.support.storage import read_of, rig_of
from tests.support.xrootd_server import PEM, issue, pem_of

DATA = b"x" * 100_000
AUTHORITY = [(x509.BasicConstraints(True, None), True)]
ALL = {"gateway", "node", "delivery"}


def named(host: str) -> list:
    return [(x509.SubjectAlternativeName([x509.DNSName(host)]), False)]


class Scene(contextlib.AsyncExitStack):
    """A server whose certificate comes from a root through an intermediate authority."""

    def __init__(self, folder, rig) -> None:
        super().__init__()
        self.folder, self.rig, self.shown, self._copies = folder, rig, 0, iter(range(1, 1000))
        self.root = issue("root", None, AUTHORITY)
        self.middle = issue("middle", self.root, AUTHORITY)
        (folder / "hashed").mkdir()
        (folder / "token").write_text("secret")

    def _stem(self, authority):
        subject = crypto.X509.from_cryptography(authority[0]).subject_name_hash()
        return self.folder / f"hashed/{subject:08x}"

    def trust(self, authority) -> None:
        self._stem(authority).with_suffix(".0").write_bytes(authority[0].public_bytes(PEM))

    def revoke(self, authority, *serial_numbers: int):
        """Write the authority's list in place, and return its path."""
        now = dt.datetime.now(dt.UTC)
        entries = [x509.RevokedCertificateBuilder(it, now).build() for it in serial_numbers]
        draft = x509.CertificateRevocationListBuilder(authority[0].subject, now, now, [], entries)
        path = self._stem(authority).with_suffix(".r0")
        path.write_bytes(draft.sign(authority[1], hashes.SHA256()).public_bytes(PEM))
        return path

    async def serve(self, host) -> None:
        async def answer(request):
            self.shown += "Authorization" in request.headers
            return web.Response(body=DATA)

        (self.folder / "host.pem").write_bytes(pem_of(*host) + self.middle[0].public_bytes(PEM))
        (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(self.folder / "host.pem")
        await (server := RawTestServer(answer, port=free_port())).start_server(ssl=tls)
        self.push_async_callback(server.close)
        keys = {"url": f"https://localhost:{server.port}", "token_file": "token"}
        self.door = Door(DoorConfig(staged_bytes=1, authorities="hashed", **keys), self.folder)
        self.push_async_callback(self.door.aclose)
        self._dav = DavClient(Endpoint(authorities="hashed", **keys), self.folder)
        self.callback(self._dav.close)

    async def download(self) -> None:
        await self.rig.tape.pull(read_of(next(self._copies), DATA), await self.door.source("/f"))

    async def verdicts(self, refusal: str = "") -> set[str]:
        """Return who shows the token. The others must fail with these words."""

        async def gateway() -> None:
            async with self.door.download("/f", checksum=False) as (chunks, _):
                assert b"".join([it async for it in chunks]) == DATA

        async def delivery() -> None:
            await asyncio.to_thread(self._dav.request, "GET", self._dav.url_of("f"))

        showing = set()
        for who, call in {"gateway": gateway, "node": self.download, "delivery": delivery}.items():
            before = self.shown
            try:
                await call()
            except (SourceBroke, Unavailable) as error:
                assert refusal in str(error), who
            showing |= {who} if self.shown > before else set()
        return showing


@pytest.fixture
async def scene(tmp_path, monkeypatch):
    monkeypatch.setattr(credentials, "LISTS_LOOK_S", 0)
    site = make_site(tmp_path / "cluster", storage=2, tls=True)
    async with rig_of(site) as rig, Scene(tmp_path, rig) as scene:
        yield scene


@pytest.mark.parametrize(
    ("extensions", "life_s", "showing"),
    [
        pytest.param(named("localhost"), 600, ALL, id="sound"),
        pytest.param([], 600, set(), id="only a common name"),
        pytest.param(named("other"), 600, set(), id="another host"),
        pytest.param(named("localhost"), -600, set(), id="expired"),
        pytest.param(
            [*named("localhost"), (x509.ExtendedKeyUsage([x509.OID_CLIENT_AUTH]), False)],
            600,
            set(),
            id="only for a client",
        ),
    ],
)
async def test_all_judge_a_certificate_alike(scene, extensions, life_s, showing):
    scene.trust(scene.root)
    await scene.serve(issue("localhost", scene.middle, extensions, life_s))
    assert await scene.verdicts("certificate") == showing


@pytest.mark.parametrize("only_the_intermediate", [False, True])
async def test_without_its_root_nobody_trusts_a_server(scene, monkeypatch, only_the_intermediate):
    """The machine does trust that root."""
    (scene.folder / "system.pem").write_bytes(scene.root[0].public_bytes(PEM))
    monkeypatch.setenv("SSL_CERT_FILE", str(scene.folder / "system.pem"))
    if only_the_intermediate:
        scene.trust(scene.middle)
    await scene.serve(issue("localhost", scene.middle, named("localhost")))
    assert not await scene.verdicts("certificate")


@pytest.mark.parametrize("what", ["server", "intermediate"])
@pytest.mark.parametrize("in_place", [False, True], ids=["a new list", "a list rewritten in place"])
async def test_a_revocation_ends_the_use_of_kept_connections_too(scene, what, in_place):
    host = issue("localhost", scene.middle, named("localhost"))
    signer, signed = (scene.middle, host) if what == "server" else (scene.root, scene.middle)
    scene.trust(scene.root)
    scene.revoke(issue("another", None, AUTHORITY), signed[0].serial_number)
    if in_place:
        scene.revoke(signer, 1)
    await scene.serve(host)
    assert await scene.verdicts() == ALL
    path = scene.revoke(signer, 1, signed[0].serial_number)
    assert not await scene.verdicts("is revoked")
    os.truncate(path, 100)  # as while it is written again
    assert not await scene.verdicts("is revoked")


async def test_lists_larger_than_a_frame_reach_a_node_once(scene, monkeypatch):
    def put(self, part, take=Trusts.put):
        numbers.append(part.number)
        take(self, part)

    scene.trust(scene.root)
    await scene.serve(issue("localhost", scene.middle, named("localhost")))
    source, numbers = await scene.door.source("/f"), []
    large = wire.trust(source.trust.authorities, revoked=bytes(wire.MAX_FRAME_BYTES))
    monkeypatch.setattr(Trusts, "put", put)
    pulls = (scene.rig.tape.pull(read_of(n, DATA), source._replace(trust=large)) for n in (1, 2, 3))
    await asyncio.gather(*pulls)
    assert (numbers, scene.shown) == ([0, 1, 2, 3, 4], 3)
