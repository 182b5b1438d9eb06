"""Who may ask what of real nodes, where secrets may show, and a site's own certificates."""

import asyncio
import datetime
import io
import ipaddress
import re
from contextlib import suppress
from pathlib import Path

import aiohttp
import polars as pl
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from carousel.client import AsyncClient
from carousel.config import ROLES
from carousel.coordinator import api, node, tables, uploads
from carousel.errors import TooFast, TooLarge
from carousel.net import http, security
from carousel.storage import node as storage
from carousel.worker.proc import children_of
from tests.support.live_machines import archive, needs_etcd, run_campaign
from tests.support.sites import make_site, running, until, without_witnesses

ANYONE = {*ROLES, "stranger"}
READERS, OPERATORS, NODES = {"operator", "viewer"}, {"operator"}, {"node"}
# The first pattern that matches a route says who may call it. A new route must be added here.
COORDINATOR = {
    r"GET /(static/.*|healthz|readyz|login|login/callback)?": ANYONE,
    r"GET /v1/link": {"worker", "node", "operator"},  # an operator only for its own download
    r"GET /v1/capacity": READERS | {"worker"},
    r"GET /v1/(nodes|upgrade|session|campaigns/x/trial)": READERS,
    r"POST /v1/nodes": NODES,
    r"GET /v1/sent/x": {"worker"},
    r"GET /v1/(member|member/history|history)": READERS | NODES,
    r"GET /(metrics|v1/(status|cartridges|story))": READERS,
    r"GET /v1/(names|campaigns(/x(/failures|/skipped|/manifest)?)?)": READERS,
    r"GET /v1/(inventory|people|groups|usage|decisions|hooks)": READERS,
    r"GET /v1/campaigns/x/(outdated|log|deliveries|counters)": READERS,
    r"GET /through/v1/x": READERS,
    r"GET /v1/(uploads/x|consensus/backup)": OPERATORS,
    r"POST /v1/(uploads|inventory)": OPERATORS | NODES,  # a node only to scan
    r"POST /v1/(sent|campaigns|plan|commands|audit|members)": OPERATORS,
    r"POST /through/v1/x": OPERATORS,
    # Preflights.
    r"OPTIONS /v1/(status|history|cartridges|story|campaigns(/x(/failures)?)?)": ANYONE,
    r"(POST|PUT|GET) /v1/consensus/(standing|invite|reach|hold|echo|rival|epoch|blobs/x)": NODES,
}
STORAGE = {
    r"GET /(healthz|readyz)": ANYONE,
    r"GET /v1/transfers": {"operator", "worker", "node"},
    r"POST /v1/(witness|credentials/warnings)": NODES,
}


async def admitted(site, method: str, url: str) -> set[str]:
    tokens = {role: security.token(site, role) for role in ROLES} | {"stranger": "0" * 64}
    found = set()
    async with aiohttp.ClientSession() as session:
        for role, token in tokens.items():
            headers = {"Authorization": f"Bearer {token}"}
            async with session.request(method, url, headers=headers) as response:
                if response.status != 403:
                    found.add(role)
    return found


async def listening(listener) -> None:
    while True:
        try:
            _, writer = await asyncio.open_connection(listener.host, listener.port)
        except ConnectionRefusedError:
            await asyncio.sleep(0.01)
        else:
            return writer.close()


@pytest.mark.parametrize(
    ("name", "run", "allowed"),
    [pytest.param("c1", node.run, COORDINATOR, marks=needs_etcd), ("s1", storage.run, STORAGE)],
    ids=["coordinator", "storage"],
)
async def test_every_route_admits_exactly_its_roles(tmp_path, monkeypatch, name, run, allowed):
    site, apps, make = make_site(tmp_path / "cluster", coordinators=3), [], http.application
    monkeypatch.setattr(http, "application", lambda *a: apps.append(make(*a)) or apps[-1])
    listener = next(one for one in site.cluster.listeners if one.name == name)
    async with running(run(site, name, site.data(name))):
        await listening(listener)
        routes = [
            (method, route.resource.canonical)
            for route in apps[0].router.routes()
            for method in (("GET", "POST") if route.method == "*" else (route.method,))
        ]
        assert len(routes) >= len(allowed)
        for method, template in routes:
            path = re.sub(r"{\w+}", "x", template)
            call = f"{method.replace('HEAD', 'GET')} {path}"
            due = next((who for rule, who in allowed.items() if re.fullmatch(rule, call)), None)
            assert await admitted(site, method, site.url(listener) + path) == due, call


async def test_an_operator_past_the_limits_is_refused_too(site, monkeypatch):
    monkeypatch.setattr(uploads, "MAX_UPLOAD_BYTES", 1_000)
    monkeypatch.setattr(tables, "MAX_ROWS", 2)
    monkeypatch.setattr(api, "OPERATOR_REQUESTS_PER_S", 2)
    pl.DataFrame({"row": range(3)}).write_parquet(table := io.BytesIO())
    url, folder = site.url(site.coordinator("c1")) + "/v1/uploads", site.data("c1")

    async def endless():
        while True:
            yield bytes(600)
            await asyncio.sleep(0.01)

    async def upload(data):
        async with session.post(url, data=data) as response:
            await http.check(response)

    async with (
        running(node.run(without_witnesses(site), "c1", folder)),
        AsyncClient(site) as client,
        http.session(site, "operator") as session,
    ):
        await client.status()
        for data in (bytes(1_001), endless()):
            with pytest.raises(TooLarge, match="an upload may have"):
                await upload(data)
        await until(lambda: not any(folder.glob("uploads/*")))
        with pytest.raises(TooLarge, match="has 3 rows"):
            await upload(table.getvalue())
        crowd = await asyncio.gather(*map(upload, [bytes(1_001)] * 50), return_exceptions=True)
    assert {type(error) for error in crowd} == {TooLarge, TooFast}


def family(pid: int) -> list[int]:
    return [pid, *(member for child in children_of(pid) for member in family(child))]


@needs_etcd
def test_no_secret_is_in_an_argument_a_variable_or_any_file_but_its_own(tmp_path):
    carousel = archive(tmp_path, "--tls")
    secrets = carousel.site.secrets
    tokens = [path.read_bytes().strip() for path in secrets.glob("*.token")]
    keys = [path.read_bytes().split(b"\n")[2] for path in secrets.rglob("*.key")]
    with carousel.cluster() as local:
        run_campaign(carousel)
        pids = [pid for name in local.names for pid in family(local.pid(name))]
        shown = [Path(f"/proc/{pid}/{what}") for pid in pids for what in ("cmdline", "environ")]
        seen = {}
        for path in shown:
            with suppress(FileNotFoundError, ProcessLookupError):  # a child may have ended since
                seen[path] = path.read_bytes()
        assert all(Path(f"/proc/{local.pid(name)}/environ") in seen for name in local.names)
    assert sum(b"--initial-cluster=" in text for text in seen.values()) == 3
    assert len(tokens) == 4 and len(keys) > 8
    written = [p for p in tmp_path.rglob("*") if p.is_file() and secrets not in p.parents]
    for path in (*seen, *written):
        text = seen[path] if path in seen else path.read_bytes()
        assert not any(secret in text for secret in (*tokens, *keys)), path


def certify(name: str, issuer=None, address: str | None = None):
    """An RSA key and its certificate, which is an authority's unless it has an address."""
    key = rsa.generate_private_key(65_537, 2_048)
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    signer, signer_name = (issuer[0], issuer[1].subject) if issuer else (key, subject)
    now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
    draft = x509.CertificateBuilder(
        signer_name, subject, key.public_key(), x509.random_serial_number(), now - day, now + day
    )
    extensions = {
        x509.BasicConstraints(ca=not address, path_length=None): True,
        x509.SubjectKeyIdentifier.from_public_key(key.public_key()): False,
        x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()): False,
    }
    if address:
        names = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(address))])
        extensions[names] = False
    else:
        extensions[x509.KeyUsage(*[False] * 5, True, True, False, False)] = True
    for extension, critical in extensions.items():
        draft = draft.add_extension(extension, critical)
    return key, draft.sign(signer, hashes.SHA256())


@needs_etcd
def test_a_cluster_runs_on_the_sites_own_certificates(tmp_path):
    carousel, pem = archive(tmp_path, "--tls"), serialization.Encoding.PEM
    site = carousel.site
    root = certify("the site's root")
    issuing = certify("the site's issuing authority", root)
    (site.secrets / "ca.pem").write_bytes(root[1].public_bytes(pem))
    (site.secrets / "ca.key").unlink()
    for listener in site.cluster.listeners:
        key, certificate = certify(listener.name, issuing, listener.host)
        paths = security.node_files(site, listener.name)
        paths.certificate.write_bytes(certificate.public_bytes(pem) + issuing[1].public_bytes(pem))
        form = serialization.PrivateFormat.TraditionalOpenSSL
        paths.key.write_bytes(key.private_bytes(pem, form, serialization.NoEncryption()))
    with carousel.cluster():
        run_campaign(carousel)
        assert carousel.json("outputs", "all", "--fetch", "out")["fetched"]["files"] == 20
