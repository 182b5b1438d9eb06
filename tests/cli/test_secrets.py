"""What a named token, a link, a hook or a careless copy must not give away."""

import pytest

from carousel.config import Site
from carousel.consensus.interface import BACKUP_PATH
from carousel.net import http, security, wire
from tests.support.clusters import GZIP, Shell, write_files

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
