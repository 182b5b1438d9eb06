"""A worker whose only way out is an HTTP proxy."""

import asyncio
import hashlib
from contextlib import suppress

import pytest

from carousel.errors import BadInput
from carousel.net import ports, proxy
from tests.support.pilot import CONTENT
from tests.support.sites import make_site, until


class Proxy:
    """It tunnels to the cluster's own ports only."""

    def __init__(self, site):
        self.allowed = {f"{node.host}:{node.port}" for node in site.cluster.listeners}
        self.heads, self.carried, self.port = [], bytearray(), ports.free_port()

    async def serve(self, reader, writer):
        with suppress(OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            self.heads.append(head := (await reader.readuntil(b"\r\n\r\n")).decode())
            method, target, *_ = head.split()
            if method == "CONNECT" and target in self.allowed:
                far_reader, far_writer = await asyncio.open_connection(*target.split(":"))
                writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
                await asyncio.gather(self._pump(reader, far_writer), self._pump(far_reader, writer))
            else:
                writer.write(b"HTTP/1.1 403 Forbidden\r\n\r\n")
        writer.close()

    async def _pump(self, reader, writer):
        try:
            while data := await reader.read(2**16):
                self.carried += data
                writer.write(data)
                await writer.drain()
        finally:
            writer.close()


@pytest.fixture
def site(tmp_path):
    return make_site(tmp_path / "cluster", tls=True)


@pytest.fixture
async def middle(site):
    made = Proxy(site)
    server = await asyncio.start_server(made.serve, "127.0.0.1", made.port)
    yield made
    server.close()


@pytest.fixture
def flags(middle):
    return ["--proxy", f"http://127.0.0.1:{middle.port}"]


@pytest.mark.parametrize("count", [0, 40], ids=["in a batch", "streamed"])
async def test_all_goes_through_it_and_it_can_read_nothing(pilot, middle, site, count):
    pilot.assign("cat", *["{input}"] * count, ">", "out", allow_empty_output=True)
    [result] = await until(lambda: pilot.told("results") or pilot.told("ended"))
    assert result.sha256 == hashlib.sha256(CONTENT * count).digest()
    assert len(middle.carried) > len(CONTENT) * (1 + 2 * count)
    nodes = [site.coordinator("c1"), *(site.storage(one.node) for one in result.receipts)]
    assert {f"{x.host}:{x.port}" for x in nodes} <= {head.split()[1] for head in middle.heads}
    seen = "".join(middle.heads).encode() + middle.carried
    assert CONTENT[:256] not in seen
    assert (site.secrets / "worker.token").read_bytes().strip() not in seen


async def test_its_refusal_is_passed_on(middle, flags):
    with pytest.raises(OSError, match="403 Forbidden"):
        await asyncio.to_thread(proxy.connect, "127.0.0.1", middle.port, 30, flags[1])


@pytest.mark.parametrize(
    "url",
    ["squid:3128", "https://a:1", "http://a", "http://a:b", "http://u:secret@a:1", "http://["],
)
def test_a_wrong_address_is_refused(site, url):
    with pytest.raises(BadInput, match="http://HOST:PORT") as raised:
        proxy.use(site, url)
    assert "secret" not in str(raised.value)


def test_a_cluster_without_tls_is_refused(tmp_path):
    with pytest.raises(BadInput, match="TLS"):
        proxy.use(make_site(tmp_path / "plain"), "http://127.0.0.1:1")
