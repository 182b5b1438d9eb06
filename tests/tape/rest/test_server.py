"""The simulated site's dialects as any client sees them, and the gateway's way of connecting."""

import contextlib
import time

import aiohttp
import pytest
from msgspec.structs import replace

from carousel.common.eventlog import EventLog
from carousel.config import LibraryConfig, RestConfig
from carousel.errors import BadInput, Forbidden, Unavailable
from carousel.net.ports import free_port
from carousel.tape.gateway import check
from carousel.tape.rest import schema, server
from carousel.tape.rest.adapter import RestAdapter
from carousel.tape.rest.dialects import DIALECTS
from carousel.tape.rest.site import TapeSite
from tests.support.sites import make_site, until
from tests.support.tape import archive, never_serve, site_tls


async def checked(config, folder, name):
    async with contextlib.aclosing(RestAdapter(config, folder)) as site:
        return await check.check(site, name, config.poll_s, 30, print)


@contextlib.asynccontextmanager
async def served(tmp_path, dialect, cache_bytes=10**6, tls=None, token_file=None):
    names = archive(tmp_path / "tape", [100] * 3)["file"].to_list()
    config, events, port = LibraryConfig(time_scale=1e5), EventLog(None, "site"), free_port()
    site = TapeSite(config, tmp_path / "tape", events, DIALECTS[dialect], cache_bytes)
    async with server.serve(site, port, token_file, tls):
        yield site, port, names


@pytest.mark.parametrize(
    ("dialect", "good", "bad", "too_many", "odd_key", "odd_release"),
    [
        (
            "dcache",
            {"state": "COMPLETED"},
            {"state", "error", "startedAt", "finishedAt"},
            413,
            400,
            200,
        ),
        ("eos", {"onDisk": True}, {"onDisk", "error"}, 201, 201, 200),
        ("storm", {"state": "COMPLETED"}, {"state", "finishedAt"}, 201, 201, 404),
    ],
)
async def test_dialects(tmp_path, dialect, good, bad, too_many, odd_key, odd_release):
    async with served(tmp_path, dialect) as (site, port, names), aiohttp.ClientSession() as http:
        root = f"http://127.0.0.1:{port}"
        base = (await (await http.get(root + schema.DISCOVERY_PATH)).json())["endpoints"][0]["uri"]

        async def post(path, **body):
            return (await http.post(f"{base}/{path}", json=body)).status

        files = [{"path": "/" + names[0], "diskLifetime": "P365D"}, {"path": "/absent"}]
        accepted = await http.post(base + "/stage", json={"files": files})
        name = (await accepted.json())["requestId"]
        await until(site.pinned)
        status = await (await http.get(accepted.headers["Location"])).json()
        by_path = {file.pop("path"): file for file in status["files"]}
        assert (accepted.status, status["id"]) == (201, name)
        assert good.items() <= by_path[names[0]].items()
        assert by_path["/absent"].keys() == bad
        assert (status["createdAt"] > 100 * time.time()) == (dialect == "dcache")
        assert await post("stage", files=[{"path": f"/{n}"} for n in range(501)]) == too_many
        assert await post("stage", files=files[1:], priority=1) == odd_key
        assert await post("stage", files=[]) == 400
        assert await post(f"stage/{name}/cancel", paths=["/foreign"]) == 400
        assert await post("release/unknown", paths=names[:1]) == odd_release
        assert bool(site.pinned()) == (dialect != "eos")
        for method in ("PUT", "DELETE", "MOVE"):
            assert (await http.request(method, root + "/raw/0/x")).status == 405
        assert (await http.delete(f"{base}/stage/{name}")).status == 200
        assert (await (await http.get(f"{base}/stage/{name}")).json())["status"] == (
            "404" if dialect == "dcache" else 404
        )


@pytest.mark.parametrize("dialect", DIALECTS)
async def test_only_dcache_keeps_pins_when_its_cache_is_full(tmp_path, dialect):
    async with served(tmp_path, dialect, cache_bytes=200) as (site, _, names):
        site.stage([schema.StageFile(name) for name in reversed(names[:3])])
        await until(lambda: not site.drives.visits())
        assert site.pinned() == (names[:2] if dialect == "dcache" else names[1:3])


async def test_a_client_certificate_is_enough_and_the_server_is_checked(tmp_path):
    tls, files = site_tls(make_site(tmp_path / "cluster"), ask_certificate=True)
    proxy = tmp_path / "proxy.pem"
    proxy.write_bytes(files.certificate.read_bytes() + files.key.read_bytes())
    async with served(tmp_path, "eos", tls=tls) as (_, port, names):

        def probe(**keys):
            config = RestConfig(
                url=f"davs://127.0.0.1:{port}/raw", staged_bytes=1, poll_s=0.1, **keys
            )
            return checked(config, tmp_path, names[0].removeprefix("/raw"))

        trust = {"authorities": str(files.authority)}
        found = await probe(certificate_file="proxy.pem", **trust)
        assert (found.path, found.locality) == (names[0], "TAPE")
        assert found.bytes and not found.error
        pair = {"certificate_file": str(files.certificate), "key_file": str(files.key)}
        assert (await probe(**pair, **trust)).locality == "TAPE"
        with pytest.raises(Unavailable):
            await probe(**trust)
        with pytest.raises(Forbidden, match="not trusted"):
            await probe(**pair)


async def test_a_wrong_token_is_named_as_the_cause(tmp_path):
    (tmp_path / "right").write_text("right")
    (tmp_path / "wrong").write_text("wrong")
    async with served(tmp_path, "storm", token_file=tmp_path / "right") as (_, port, names):
        config = RestConfig(url=f"http://127.0.0.1:{port}", staged_bytes=1, token_file="wrong")
        with pytest.raises(Forbidden, match="check the token"):
            await checked(config, tmp_path, names[0])


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"url": "http://tape.invalid"}, "must be https"),
        ({"url": "tape.invalid"}, "should look like"),
        ({"url": "https://me:secret@tape.invalid"}, "should look like"),
        ({"token_file": "absent"}, "absent: No such file"),
        ({"token_file": "junk"}, "a bearer token and nothing else"),
        ({"certificate_file": "junk"}, "cannot load"),
        ({"key_file": "junk"}, "no certificate_file"),
    ],
)
async def test_bad_settings_are_refused_before_any_call(tmp_path, keys, cause):
    (tmp_path / "junk").write_text("two words")
    config = RestConfig(**{"url": "https://127.0.0.1", "staged_bytes": 1} | keys)
    with pytest.raises(BadInput, match=cause) as refusal:
        RestAdapter(config, tmp_path)
    assert "secret" not in str(refusal.value)


async def test_dcache_runs_only_so_many_requests_and_a_release_is_one(tmp_path, monkeypatch):
    monkeypatch.setitem(DIALECTS, "dcache", replace(DIALECTS["dcache"], running_requests=1))
    async with served(tmp_path, "dcache") as (site, _, names):
        first = site.stage([schema.StageFile(names[0])])
        await until(site.pinned)
        relent = never_serve(site, [names[1]])
        stuck, queued = (site.stage([schema.StageFile(name)]) for name in names[1:3])
        site.release(first, names[:1])
        states = [site.status(name).files[0].state for name in (stuck, queued)]
        assert states == ["STARTED", "SUBMITTED"] and site.pinned() == names[:1]
        relent()
        await until(lambda: site.pinned() == names[1:3])
