"""An alarm names a certificate two weeks before its end, and for as long as it is shown."""

import asyncio
import shutil
from datetime import UTC, datetime, timedelta

import pytest
from aiohttp import web
from cryptography.hazmat.primitives import hashes
from msgspec.structs import replace

from carousel.config import Endpoint, Site
from carousel.coordinator import certificates
from carousel.net import authorities, http, security
from carousel.site import authority, credentials, init
from carousel.storage.destinations.identity import warnings_route
from tests.support.logs import needs_etcd, rig
from tests.support.sites import make_site, running, until


def issue(site, node, days: float) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(authority, "LIFETIME", timedelta(days=days))
        credentials.issue(site, node)


def said(watch: certificates.Certificates) -> dict[str, str]:
    return {alarm.subject: alarm.message for alarm in watch.alarms()}


@pytest.fixture(autouse=True)
def _look_often(monkeypatch):
    monkeypatch.setattr(certificates, "LOOK_AGAIN_S", 0.02)


@pytest.mark.parametrize(("days", "words"), [(13, "expires at"), (-1, "expired at")])
async def test_it_goes_by_what_the_server_shows(tmp_path, days, words):
    site = make_site(tmp_path / "cluster", tls=True)
    sound, ending = site.storage("s1"), site.storage("s2")
    issue(site, sound, 15)
    issue(site, ending, days)
    watch = certificates.Certificates(site, "c1")
    urls = {node.name: site.url(node) for node in site.cluster.storage}
    async with http.serve(web.Application(), site, sound), running(watch.watch(lambda: urls)):
        async with http.serve(web.Application(), site, ending):
            assert [*await until(lambda: said(watch))] == ["s2"]
            issue(site, ending, 365)
            await asyncio.sleep(0.1)
            assert f"the certificate of s2 {words}" in said(watch)["s2"]
        async with http.serve(web.Application(), site, ending):
            await until(lambda: not said(watch))


async def test_an_authority_that_ends_is_named_once(tmp_path, monkeypatch):
    monkeypatch.setattr(authority, "LIFETIME", timedelta(days=3))
    site = make_site(tmp_path / "cluster", tls=True)
    issue(site, node := site.coordinator("c1"), 365)
    watch = certificates.Certificates(site, "c1")
    async with http.serve(web.Application(), site, node), running(watch.watch(dict)):
        assert [*await until(lambda: said(watch))] == ["ca.pem"]


@needs_etcd
async def test_the_certificates_of_etcd_are_watched_too(tmp_path):
    async with rig(tmp_path) as cluster:
        issue(cluster.site, cluster.site.coordinator("c2"), 5)
        cluster.start(*cluster.witnesses, *cluster.coordinators)
        watch = certificates.Certificates(cluster.site, "c1")
        async with running(watch.watch(dict)):
            assert "secrets/c2/etcd.pem" in (await cluster.until(lambda: said(watch)))["c2"]


async def test_an_overlap_names_the_old_tokens_and_the_server_that_was_left_out(tmp_path):
    site = make_site(tmp_path / "cluster", tls=True)
    left_out = Site(shutil.copytree(site.folder, tmp_path / "s2"))
    credentials.renew(site, "all", 86_400)
    watch = certificates.Certificates(site, "c1")
    urls = {node.name: site.url(node) for node in site.cluster.storage}
    async with (
        http.serve(web.Application(), site, site.storage("s1")),
        http.serve(web.Application(), left_out, site.storage("s2")),
        running(watch.watch(lambda: urls)),
    ):
        assert "of s2 expires at" in await until(lambda: said(watch).get("s2"))
        assert [alarm.kind for alarm in watch.alarms()] == [
            "certificate_expiring",
            "token_expiring",
        ]


@pytest.mark.parametrize("earlier_s", [0, 0.001])
async def test_a_leader_that_was_left_out_names_those_like_it_and_no_other(tmp_path, earlier_s):
    site = make_site(tmp_path / "cluster", tls=True)
    credentials.renew(site, "all", earlier_s)
    left_out = Site(shutil.copytree(site.folder, tmp_path / "c1"))
    credentials.renew(site, "all", 86_400)
    watch = certificates.Certificates(left_out, "c1")
    urls = {node.name: site.url(node) for node in site.cluster.storage}
    async with (
        http.serve(web.Application(), left_out, site.coordinator("c1")),
        http.serve(web.Application(), site, site.storage("s1")),
        http.serve(web.Application(), left_out, site.storage("s2")),
        running(watch.watch(lambda: urls)),
    ):
        assert "of c1 expires at" in await until(lambda: said(watch).get("c1"))
        assert sorted(filter(None, said(watch))) == ["c1", "s2"]


@needs_etcd
async def test_a_leader_that_was_left_out_blames_no_renewed_etcd_member(tmp_path):
    async with rig(tmp_path) as cluster:
        left_out = Site(shutil.copytree(cluster.site.folder, tmp_path.with_suffix(".old")))
        credentials.renew(cluster.site, "all", 86_400)
        shutil.copytree(left_out.secrets / "c1", cluster.site.secrets / "c1", dirs_exist_ok=True)
        cluster.start(*cluster.witnesses, *cluster.coordinators)
        watch = certificates.Certificates(left_out, "c1")
        async with running(watch.watch(dict)):
            assert [*await cluster.until(lambda: said(watch))] == ["c1"]


@pytest.mark.parametrize(("root_days", "link_days", "named"), [(3, 99, "ca.pem"), (99, 3, "c1")])
async def test_a_sites_own_chain_is_watched_to_its_root(tmp_path, root_days, link_days, named):
    site, chain = make_site(tmp_path / "cluster", tls=True), []
    issuer, signer = authority._subject("root"), None
    for name, days in (("root", root_days), ("link", link_days), ("c1", 99)):
        key = authority._new_key()
        draft = authority._draft(authority._subject(name), key).issuer_name(issuer)
        end = datetime.now(UTC) + timedelta(days=days)
        chain.insert(0, draft.not_valid_after(end).sign(signer or key, hashes.SHA256()))
        issuer, signer = chain[0].subject, key
    files = security.node_files(site, "c1")
    files.authority.write_bytes(authorities.as_pem([chain.pop()]))
    authority._save(files, chain, [signer])
    watch = certificates.Certificates(site, "c1")
    async with (
        http.serve(web.Application(), site, site.coordinator("c1")),
        running(watch.watch(dict)),
    ):
        assert [*await until(lambda: said(watch))] == [named]


async def test_the_certificate_of_a_destination_is_watched_too(tmp_path):
    site, other = make_site(tmp_path / "cluster"), make_site(tmp_path / "other")
    issue(other, other.storage("s1"), 13)
    own = security.node_files(other, "s1")
    keys = {"certificate_file": str(own.certificate), "key_file": str(own.key)}
    endpoint = Endpoint(url="davs://127.0.0.1:1/data", **keys)
    init.save(site.folder, replace(site.cluster, endpoint=[endpoint]))
    app, node, watch = web.Application(), site.storage("s1"), certificates.Certificates(site, "c1")
    app.add_routes([warnings_route(site)])
    async with http.serve(app, site, node), running(watch.watch(lambda: {"s1": site.url(node)})):
        assert "tls.pem expires at" in (await until(lambda: said(watch)))["[[endpoint]]"]
        issue(other, other.storage("s1"), 15)
        await until(lambda: not said(watch))
