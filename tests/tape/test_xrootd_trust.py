"""Which servers `xrdfs` shows the gateway's token to."""

import contextlib
import datetime as dt

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from carousel.config import XrootdConfig
from carousel.tape.gateway.adapter import NotDone, Refused, ReplyLost
from carousel.tape.xrootd import XrootdAdapter
from tests.support.expected_failures import known, need
from tests.support.s3_servers import Valve
from tests.support.xrootd_server import PEM, needs_xrootd
from tests.support.xrootd_server import grid as grid

pytestmark = needs_xrootd
OPEN = known("journal/bugs/xrdfs-trusts-more-than-the-gateway.md")


async def logins_after_a_stage(grid, port: int) -> int:
    config = XrootdConfig(
        url=f"https://localhost:{port}/out",
        server=f"roots://localhost:{port}",
        staged_bytes=1,
        token_file="token",
        authorities="authorities",
    )
    async with contextlib.aclosing(XrootdAdapter(config, grid.folder)) as site:
        with contextlib.suppress(NotDone, Refused, ReplyLost):
            await site.stage(["/out/a"])
    return (grid.folder / f"{port}.log").read_text().count("login as")


@OPEN
async def test_a_redirect_takes_the_token_only_to_its_hosts(grid):
    """Here 127.0.0.1 stands for another host than localhost."""
    valve = grid.enter_context(contextlib.closing(Valve(grid.enter_context(grid.server()), 0)))
    valve.opened.set()
    port = grid.enter_context(grid.server(f"xrootd.redirect 127.0.0.1:{valve.port} prepare"))
    need(await logins_after_a_stage(grid, port))
    assert not valve.stuck.is_set()


@OPEN
async def test_a_revoked_server_gets_no_login(grid):
    port, now = grid.enter_context(grid.server()), dt.datetime.now(dt.UTC)
    need(before := await logins_after_a_stage(grid, port))
    its = x509.load_pem_x509_certificate((grid.folder / "host.pem").read_bytes())
    entry = x509.RevokedCertificateBuilder(its.serial_number, now).build()
    listed = x509.CertificateRevocationListBuilder(its.issuer, now, now, [], [entry])
    signed = listed.sign(ec.generate_private_key(ec.SECP256R1()), hashes.SHA256())
    (authority,) = grid.folder.glob("authorities/*.0")
    authority.with_suffix(".r0").write_bytes(signed.public_bytes(PEM))
    assert await logins_after_a_stage(grid, port) == before
