"""What a named token, a link, a hook or a careless copy must not give away."""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from carousel.client import AsyncClient
from carousel.config import Site
from carousel.consensus.interface import BACKUP_PATH
from carousel.net import http, security, wire
from carousel.transfer.client import StorageClient
from tests.support.clusters import GZIP, Shell, write_files
from tests.support.sites import eventually

FORBIDDEN = 5


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("secrets"))
    write_files(shell.folder / "raw", 2, 1_000)
    shell.init("--coordinators", 1, "--time-scale", 5_000)
    with shell.cluster():
        shell("inventory", "add", shell.json("library", "ingest", "raw")["inventory"])
        for name, role in {"carol": "operator", "bob": "owner"}.items():
            shell("token", "create", name, "--role", role, "--to", name)
        shell("submit", shell.campaign("reco", GZIP, {"datasets": ["raw"]}), "--wait", "-c", "bob")
        yield shell


async def status_of(site: Site, credential: security.Credential, path: str) -> int:
    url = site.url(site.coordinator("c1")) + path
    async with http.session(site, credential) as session, session.get(url) as reply:
        await reply.read()
        return reply.status


async def test_a_backup_takes_the_clusters_own_token(carousel):
    for path in BACKUP_PATH, wire.THROUGH + BACKUP_PATH:
        assert await status_of(Site(carousel.folder / "carol"), "personal", path) == 403
    assert await status_of(carousel.site, "operator", BACKUP_PATH) == 200


def test_the_pages_link_holds_no_named_token(carousel):
    assert "token" not in carousel.json("page", "-c", "carol")["url"].rpartition("/")[2]
    assert security.token(carousel.site, "viewer") in carousel("page")


def test_a_key_or_token_that_others_can_read_is_not_used(tmp_path):
    carousel = Shell(tmp_path)
    carousel.init("--coordinators", 1)
    secrets = carousel.site.secrets
    before = (secrets / "c1/tls.pem").read_bytes()
    for name, words in ("etcd-ca.key", "renew c1 --yes"), ("worker.token", "bundle worker --to w"):
        (secrets / name).chmod(0o644)
        assert f"{name}: run `chmod" in " ".join(carousel(*words.split(), status=FORBIDDEN).split())
    assert (secrets / "c1/tls.pem").read_bytes() == before and not (tmp_path / "w").exists()


def test_only_the_clusters_own_token_adds_a_command_hook(carousel):
    words = "shift", "--campaign", "reco", "--only", "alarms"
    assert "secrets" in carousel("notify", "add", *words, "-c", "carol", "--", "cat", status=5)
    assert "shift" not in carousel("notify", "list")


@pytest.mark.parametrize("how", [["--", "cat"], ["--url", "http://127.0.0.1:9/"]])
def test_an_owner_leaves_an_operators_hook_alone(carousel, how):
    about = "--campaign", "reco", "--only", "alarms"
    carousel("notify", "add", "shift", *about, *how)
    before = carousel.json("notify", "list")
    for verb, *rest in ["add", *about, "--url", "http://127.0.0.1:9/"], ["remove"], ["test"]:
        said = carousel("notify", verb, "shift", *rest, "-c", "bob", status=FORBIDDEN)
        assert "an operator's" in said and "loopback" not in said
    assert carousel.json("notify", "list") == before
    carousel("notify", "remove", "shift")


def test_an_owners_webhook_does_not_reach_the_leaders_own_machine(carousel):
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            heard.append(self.path)
            self.send_response(204)
            self.end_headers()

    def add(host: str, *who: str, status: int = 0) -> str:
        url = f"http://{host}:{server.server_port}/inside"
        words = "mine", "--campaign", "reco", "--only", "alarms", "--url", url
        return carousel("notify", "add", *words, *who, status=status)

    heard = []
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        assert "loopback" in add("127.0.0.1", "-c", "bob", status=FORBIDDEN)
        proxy = "--proxy", f"http://127.0.0.1:{server.server_port}"
        assert "loopback" in add("chat.invalid", *proxy, "-c", "bob", status=FORBIDDEN)
        add("0x7f000001", "-c", "bob")  # a name for the same server, until it is resolved
        carousel("notify", "test", "mine", "-c", "bob")
        eventually(lambda: "loopback" in carousel.json("notify", "list")[0]["trouble"])
        assert not heard
        add("127.0.0.1")
        assert eventually(lambda: heard) == ["/inside"]
        server.shutdown()
    carousel("notify", "remove", "mine")


@pytest.mark.parametrize(("folder", "role"), [("cluster", "operator"), ("carol", "personal")])
async def test_a_storage_node_is_shown_no_token_that_steers(carousel, monkeypatch, folder, role):
    site, shown, read = Site(carousel.folder / folder), [], security.token
    session = http.session
    async with AsyncClient(site) as client:
        assert not (await client.fetch("reco", carousel.folder / f"out-{role}")).problems
    monkeypatch.setattr(http, "session", lambda *asked: shown.append(asked[1]) or session(*asked))
    async with StorageClient(site, role):
        assert read(site, role) not in read(site, shown[0])
    assert await status_of(site, shown[0], "/v1/status") == 403


@pytest.mark.parametrize("url, path", [("{buffer}", "{file}"), ("{here}", "link/{file}")])
def test_no_output_is_delivered_into_the_clusters_own_folders(carousel, url, path):
    buffer, here = carousel.site.data("s1") / "buffer", carousel.folder / "results"
    if not here.exists():
        here.mkdir()
        (here / "link").symlink_to(buffer)
    name, destination = (
        f"into{len(path)}",
        {"url": url.format(buffer=buffer, here=here), "path": path},
    )
    carousel(
        "submit", carousel.campaign(name, GZIP, {"datasets": ["raw"]}, destination=destination)
    )
    eventually(lambda: "cluster's own files" in " ".join(carousel.json("status")["alarms"]), 90)
    assert not list(buffer.glob("*.gz"))
    carousel("amend", name, "--no-destination")
