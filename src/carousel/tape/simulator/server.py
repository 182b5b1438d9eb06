"""The simulated library's tape servers, from which storage nodes fetch what the drives have read.

Each is plain HTTPS, as a site's disk servers are, and knows nothing of drives or time.
One runs inside the tape service, unless `[[tape.server]]` lists others.
"""

import asyncio
import contextlib
import ipaddress
import re
import secrets
import socket
import tempfile
from collections.abc import AsyncIterator, Callable
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote, unquote

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from carousel.common import files
from carousel.config import LibraryConfig, Listener, Site
from carousel.errors import BadInput, CarouselError, NotFound, Unavailable
from carousel.net import accept_queue, open_data, renewal, security, steps, transfer_pool
from carousel.net.line import Line, Tls
from carousel.storage import port_demux
from carousel.tape.simulator import recipe
from carousel.tape.simulator.cartridge import CHUNK_BYTES, Extent, Shelf
from carousel.tape.simulator.machine import damage
from carousel.transfer import wire
from carousel.transfer.client import Source

MAX_CONNECTIONS = 2_000
MAX_REQUEST_BYTES = 32_768
RECIPE_BYTES = 8 * recipe.PERIOD_BYTES  # of a made-up file, sent again and again
DAMAGE_HEADER = "carousel-damage"  # a fault that the library injects
_RANGE = re.compile(r"bytes=(\d{1,18})-(\d{1,18})")


class Servers(NamedTuple):
    urls: list[str]
    token: Callable[[], str]
    trust: Callable[[], wire.Trust]

    def source(self, url: str, label: str, name: str, how: str | None) -> Source:
        path = f"/{quote(label, safe='')}/{quote(name, safe='')}"
        headers = {"Authorization": f"Bearer {self.token()}"} | (
            {DAMAGE_HEADER: how} if how else {}
        )
        return Source(url + path, headers, self.trust(), has_ranges=not how)


async def run(site: Site, name: str) -> None:
    """One of `[[tape.server]]`, until cancelled."""
    listed = {it.name: (tape, it) for tape in site.cluster.simulated for it in tape.server or []}
    if name not in listed:
        raise NotFound(f"cluster.toml has no tape service and no [[tape.server]] named {name!r}")
    (config, listener), roles = listed[name], renewal.Roles(site)
    tls = renewal.certificate(site, name, partial(port_demux.tls_of, site, name))
    server = _Server(site, config, lambda it: roles.of(it) == "node", tls)
    async with _serving(server, listener.listen or listener.host, listener.port):
        await asyncio.Future()


@contextlib.asynccontextmanager
async def servers(site: Site, config: LibraryConfig) -> AsyncIterator[Servers]:
    if config.server:
        path = security.authority_files(site, security.AUTHORITY).certificate
        trust = renewal.Current([path], lambda: wire.trust(path.read_bytes()))
        yield Servers(list(map(site.url, config.server)), renewal.token(site, "node"), trust)
        return
    host, token = await asyncio.to_thread(_own_address, site), secrets.token_hex()
    tls, certificate = _new_identity(host) if site.cluster.tls else (None, b"")
    digest, own_trust = security.digest(token), wire.trust(certificate)
    server = _Server(site, config, lambda it: security.digest(it) == digest, lambda: tls)
    async with _serving(server, host, 0) as port:
        url = site.url(Listener(name="tape", host=host, port=port))
        yield Servers([url], lambda: token, lambda: own_trust)


def _own_address(site: Site) -> str:
    """The one from which this machine reaches the storage nodes. No packet is sent."""
    for node in sorted(site.cluster.storage, key=lambda node: node.on_loopback):
        with contextlib.suppress(OSError):
            found = socket.getaddrinfo(node.host, node.port, type=socket.SOCK_DGRAM)
            family, kind, _, _, address = min(found, key=lambda row: row[0])
            with socket.socket(family, kind) as probe:
                probe.connect(address)
                return str(probe.getsockname()[0])
    raise Unavailable("this machine has no route to any storage node of cluster.toml")


def _new_identity(host: str) -> tuple[Tls, bytes]:
    """For this run alone. Nodes learn the certificate from the tape service, with their orders."""
    key, pem = ec.generate_private_key(ec.SECP256R1()), serialization.Encoding.PEM
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "tape")])
    ever = datetime(1970, 1, 1, tzinfo=UTC), datetime(9999, 1, 1, tzinfo=UTC)
    address = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(host))])
    draft = x509.CertificateBuilder(name, name, key.public_key(), 1, *ever)
    certificate = draft.add_extension(address, False).sign(key, hashes.SHA256()).public_bytes(pem)
    secret = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(certificate + secret)
        return Tls.server(Path(file.name), Path(file.name)), certificate


@contextlib.asynccontextmanager
async def _serving(server: "_Server", host: str, port: int) -> AsyncIterator[int]:
    try:
        door = accept_queue.listen(host, port)
    except OSError as error:
        raise BadInput(f"cannot listen on {host}:{port}: {error.strerror}") from None
    async with accept_queue.admitting(door, server.admit):
        yield door.getsockname()[1]


class _Server:
    def __init__(
        self,
        site: Site,
        config: LibraryConfig,
        accepts: Callable[[str], bool],
        tls: Callable[[], Tls | None],
    ) -> None:
        self._shelf, self._accepts, self._tls = Shelf(site.folder / config.path), accepts, tls
        self._trusted = open_data.TrustedNetworks(site.cluster.open_data_networks)
        self._transfer_pool = transfer_pool.TransferPool()
        self._connections = 0

    async def admit(self, connection: socket.socket) -> None:
        if self._connections < MAX_CONNECTIONS:
            self._connections += 1
            try:
                with contextlib.suppress(CarouselError):
                    await self._serve(Line.accept(connection, self._tls()))
            finally:
                self._connections -= 1

    async def _serve(self, line: Line) -> None:
        """Answer a connection's requests. One transfer sends an answer and reads what follows."""
        space, heard = memoryview(bytearray(MAX_REQUEST_BYTES)), b""
        answer: list[steps.Step] = []
        while len(heard) < MAX_REQUEST_BYTES:
            if (got := await self._transfer_pool.run(line, *answer, steps.read(space))).error:
                return
            line.open_with(b"")
            heard, answer = heard + space[: got.size], []
            if not heard.endswith(b"\r\n\r\n"):
                continue
            (words, headers), heard = _parse(heard), b""
            if not self._accepts(headers.get("authorization", "").removeprefix("Bearer ")):
                return await self._refuse(line, "401 Unauthorized")
            if not (extent := self._find(words)):
                return await self._refuse(line, "404 Not Found")
            how = headers.get(DAMAGE_HEADER)
            status, part = _wanted(extent, headers.get("range", ""))
            if how:
                send = partial(_send_damaged, line, extent, how)
            elif extent.recipe is not None:
                send = partial(_send, line, _head(status, len(part)), extent, part)
            else:
                head = _head(status + self._open(line, extent), len(part))
                sending = steps.send_file(head, extent.offset + part.start, len(part))
                answer = [steps.open_file(extent.path), sending]
                continue
            if not await transfer_pool.in_thread(line, send):
                return

    def _open(self, line: Line, extent: Extent) -> str:
        """Open the data channel for one answer, if it suits. Return the header that says so."""
        line.open_with(key := self._trusted.key_for(line.connection, extent.length))
        return f"\r\n{open_data.KEY_HEADER}: {key.hex()}" if key else ""

    async def _refuse(self, line: Line, status: str) -> None:
        await self._transfer_pool.run(line, steps.send(_head(status, 0)))

    def _find(self, words: list[str]) -> Extent | None:
        if len(words) == 3 and words[0] == "GET":
            label, _, name = words[1][1:].partition("/")
            with contextlib.suppress(CarouselError, ValueError):
                return self._shelf.open(unquote(label)).find(unquote(name))
        return None


def _parse(request: bytes) -> tuple[list[str], dict[str, str]]:
    """Return its first line's words, and its headers by lower-case name. The standard parser would
    be half of a small file's cost.
    """
    first, *lines = request.decode("latin-1").split("\r\n")
    fields = [line.partition(":") for line in lines]
    return first.split(), {name.lower(): value.strip() for name, _, value in fields}


def _wanted(extent: Extent, header: str) -> tuple[str, range]:
    """Return an answer's status, and the part of the file that a `Range` header asks for."""
    found = _RANGE.fullmatch(header)
    if not (found and int(found[1]) <= int(found[2]) < extent.length):
        return "200 OK", range(extent.length)
    first, last = map(int, found.groups())
    status = f"206 Partial Content\r\nContent-Range: bytes {first}-{last}/{extent.length}"
    return status, range(first, last + 1)


def _send_damaged(line: Line, extent: Extent, how: str) -> bool:
    """Say whether the line is fit for another request."""
    sound_bytes = max(extent.length - 1, 0) // CHUNK_BYTES * CHUNK_BYTES
    end = damage(extent.read(sound_bytes), how)
    whole = _send(line, _head("200 OK", sound_bytes + len(end)), extent, range(sound_bytes))
    if whole and end:
        line.sendall(end)
    return whole


def _head(status: str, length: int) -> bytes:
    return f"HTTP/1.1 {status}\r\nContent-Length: {length}\r\n\r\n".encode()


def _send(line: Line, head: bytes, extent: Extent, part: range) -> bool:
    if extent.recipe is None:
        with open(extent.path, "rb", buffering=0) as file:
            start = extent.offset + part.start
            return line.send_file(file.fileno(), start, len(part), head) == len(part)
    line.sendall(head)
    # From a file in memory, since sending from one hands the interpreter lock over less often.
    with open(files.in_memory("recipe"), "wb") as file:
        file.writelines(recipe.pieces(extent.recipe, min(part.stop, RECIPE_BYTES)))
        file.flush()
        at = part.start
        while at < part.stop:
            start = at % RECIPE_BYTES
            at += line.send_file(file.fileno(), start, min(part.stop - at, RECIPE_BYTES - start))
    return True
