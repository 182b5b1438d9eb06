"""Which servers and which programs get a token, from the gateway, a scan or a delivery."""

import asyncio
import contextlib
import os
import subprocess

import pytest

from carousel.config import Endpoint, XrootdConfig
from carousel.errors import BadInput, CarouselError
from carousel.storage.destinations.dav import Dav
from carousel.storage.destinations.dav_client import DavClient
from carousel.storage.destinations.xrootd import Xrootd
from carousel.storage.xrootd import agents
from carousel.tape.gateway.adapter import NotDone
from carousel.tape.sites.xrootd import XrootdAdapter
from tests.support.s3_servers import Valve
from tests.support.xrootd_server import grid as grid
from tests.support.xrootd_server import needs_xrootd

pytestmark = needs_xrootd
TOKEN, PROXY = {"token_file": "token"}, {"certificate_file": "proxy"}


def gateway(grid, port: int, scheme: str = "roots", **keys):
    config = XrootdConfig(
        url=f"https://localhost:{port}/out",
        server=f"{scheme}://localhost:{port}",
        staged_bytes=1,
        authorities="authorities",
        **keys,
    )
    return contextlib.aclosing(XrootdAdapter(config, grid.folder))


async def stage(grid, port: int, **keys) -> None:
    async with gateway(grid, port, **keys) as site:
        assert await site.stage(["/out/a"])


async def scan(grid, port: int, **keys) -> None:
    async with gateway(grid, port, **keys) as site:
        assert await site.inodes(["/out"])


async def deliver(grid, port: int, scheme: str = "roots", **keys) -> None:
    endpoint = Endpoint(url=f"{scheme}://localhost:{port}//out", authorities="authorities", **keys)
    with contextlib.closing(Xrootd(endpoint, grid.folder)) as server:
        assert await asyncio.to_thread(server.is_folder, "")


each_caller = pytest.mark.parametrize("call", [stage, scan, deliver])


@each_caller
async def test_a_redirect_takes_the_token_only_to_its_hosts(grid, call, monkeypatch):
    """Here 127.0.0.1 stands for another host than localhost."""
    monkeypatch.setenv("XrdSecGSISRVNAMES", "localhost")  # GSI would ask DNS for its name
    valve = grid.enter_context(contextlib.closing(Valve(grid.enter_context(grid.server()), 0)))
    valve.opened.set()
    port = grid.enter_context(grid.server(f"xrootd.redirect 127.0.0.1:{valve.port} prepare stat"))
    with pytest.raises(
        (NotDone, CarouselError), match=r"127\.0\.0\.1, which is not in token_hosts"
    ):
        await call(grid, port, **TOKEN)
    assert not valve.stuck.is_set()
    await call(grid, port, token_hosts=["127.*"], **TOKEN)
    grid.renew_proxy()
    await call(grid, port, **PROXY)  # no secret goes with a certificate


@each_caller
@pytest.mark.parametrize("keys", [TOKEN, PROXY], ids=["token", "proxy"])
async def test_a_revoked_server_gets_no_login(grid, call, keys):
    grid.renew_proxy()
    await call(grid, port := grid.enter_context(grid.server()), **keys)
    grid.revoke_host()
    with pytest.raises((NotDone, CarouselError), match="revoked" if keys == TOKEN else None):
        await call(grid, port, **keys)
    assert grid.logins(port) == 1


@pytest.mark.parametrize("grid", ["davs", "roots"], indirect=True)
def test_a_node_that_is_logged_in_notices_a_revocation(grid):
    url = grid.url(grid.enter_context(grid.server()))
    given = Endpoint(url=url, authorities="authorities", **TOKEN), grid.folder
    server = Xrootd(*given) if grid.scheme == "roots" else Dav(DavClient(*given))
    with contextlib.closing(server):
        assert server.is_folder("")
        grid.revoke_host()
        with pytest.raises(CarouselError, match="revoked"):
            server.is_folder("")


@each_caller
async def test_a_token_needs_no_program_of_xrootd(grid, call, monkeypatch):
    port = grid.enter_context(grid.server())
    monkeypatch.setattr(agents, "is_installed", lambda: False)
    monkeypatch.setattr(subprocess, "Popen", lambda *_, **__: pytest.fail("a program started"))
    await call(grid, port, scheme="root", **TOKEN)


@each_caller
async def test_a_server_that_takes_no_token_gets_only_the_certificate(grid, call, monkeypatch):
    def popen(*words, env, start=subprocess.Popen, **more):
        environments.append(env)
        return start(*words, env=env, **more)

    grid.renew_proxy()
    port, environments = grid.enter_context(grid.server("sec.protbind * only gsi")), []
    token = (grid.folder / "token").read_text().strip()
    monkeypatch.setenv("BEARER_TOKEN", token)
    monkeypatch.setenv("BEARER_TOKEN_FILE", str(grid.folder / "token"))
    monkeypatch.setattr(subprocess, "Popen", popen)
    with pytest.raises((NotDone, CarouselError), match="asks for a login by gsi"):
        await call(grid, port, **TOKEN)
    await call(grid, port, **TOKEN, **PROXY)
    (env,) = environments
    assert token not in str(env) and "BEARER_TOKEN_FILE" not in env


@each_caller
async def test_the_library_does_not_use_a_token_that_it_finds_on_the_machine(
    grid, call, monkeypatch
):
    port = grid.enter_context(grid.server("sec.protbind * only ztn"))
    (grid.folder / "token").chmod(0o600)
    (grid.folder / f"bt_u{os.geteuid()}").hardlink_to(grid.folder / "token")
    monkeypatch.setenv("XDG_RUNTIME_DIR", str(grid.folder))
    with pytest.raises((NotDone, CarouselError), match="Auth failed"):
        await call(grid, port)
    assert not grid.logins(port)


@each_caller
async def test_a_certificate_without_the_library_is_refused_at_the_start(grid, call, monkeypatch):
    monkeypatch.setattr(agents, "is_installed", lambda: False)
    with pytest.raises(BadInput, match=r"tape-carousel\[xrootd\]"):
        await call(grid, 1, **PROXY)


async def test_a_refused_token_is_not_shown(grid):
    port, token = grid.enter_context(grid.server()), grid.folder / "token"
    token.write_text(forged := token.read_text()[:-9] + "A" * 8)
    with pytest.raises(NotDone, match=r"refuses the token.*check the token") as failure:
        await stage(grid, port, **TOKEN)
    assert forged[-40:] not in str(failure.value)


@pytest.mark.parametrize("when", ["login", "session", "data"])
def test_a_server_may_demand_tls_of_a_client_with_no_credentials(grid, when):
    port = grid.enter_context(grid.server("sec.protbind * none", f"xrootd.tls {when}"))
    endpoint = Endpoint(url=f"root://localhost:{port}//.well-known", authorities="authorities")
    (folder := grid.folder / "disk/.well-known").mkdir()
    (folder / "a").write_bytes(b"data")
    with contextlib.closing(Xrootd(endpoint, grid.folder)) as server:
        server.get("a", (got := bytearray()).extend)
    assert got == b"data"
