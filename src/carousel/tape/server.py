"""The simulated library's tape servers, from which storage nodes fetch what the drives have read.

Each is plain HTTPS with a thread for a connection, as a site's disk servers are, and knows nothing
of drives or time. One runs inside the tape service, unless `[[tape.server]]` lists others.
"""

import asyncio
import contextlib
import ipaddress
import secrets
import socket
import tempfile
import threading
from collections.abc import AsyncIterator, Callable
from datetime import UTC, datetime
from functools import partial
from io import BufferedReader
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote, unquote

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from carousel import files
from carousel.config import LibraryConfig, Listener, Site
from carousel.errors import BadInput, CarouselError, NotFound, Unavailable
from carousel.net import accept_queue, renewal, security
from carousel.net.line import Line, Tls
from carousel.storage import port_demux, wire
from carousel.storage.client import Source
from carousel.tape import recipe
from carousel.tape.cartridge import CHUNK_BYTES, Extent, Shelf
from carousel.tape.machine import damage

MAX_CONNECTIONS = 2_000
MAX_LINE_BYTES, MAX_HEADERS = 16_384, 100
RECIPE_BYTES = 8 * recipe.PERIOD_BYTES  # of a made-up file, sent again and again
DAMAGE_HEADER = "carousel-damage"  # a fault that the library injects


class Servers(NamedTuple):
    urls: list[str]
    token: Callable[[], str]
    trust: Callable[[], wire.Trust]

    def source(self, url: str, label: str, name: str, how: str | None) -> Source:
        path = f"/{quote(label, safe='')}/{quote(name, safe='')}"
        headers = {"Authorization": f"Bearer {self.token()}"} | (
            {DAMAGE_HEADER: how} if how else {}
        )
        return Source(url + path, headers, self.trust())


async def run(site: Site, name: str) -> None:
    """One of `[[tape.server]]`, until cancelled."""
    listed = {it.name: (tape, it) for tape in site.cluster.simulated for it in tape.server or []}
    if name not in listed:
        raise NotFound(f"cluster.toml has no tape service and no [[tape.server]] named {name!r}")
    (config, listener), roles = listed[name], renewal.Roles(site)
    tls = renewal.certificate(site, name, partial(port_demux.tls_of, site, name))
    server = _Server(Shelf(site.folder / config.path), lambda it: roles.of(it) == "node", tls)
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
    shelf = Shelf(site.folder / config.path)
    server = _Server(shelf, lambda it: security.digest(it) == digest, lambda: tls)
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
    try:
        async with accept_queue.admitting(door, server.admit):
            yield door.getsockname()[1]
    finally:
        server.close()


class _Server:
    def __init__(
        self, shelf: Shelf, accepts: Callable[[str], bool], tls: Callable[[], Tls | None]
    ) -> None:
        self._shelf, self._accepts, self._tls = shelf, accepts, tls
        self._lines: dict[Line, threading.Thread] = {}

    async def admit(self, connection: socket.socket) -> None:
        if len(self._lines) < MAX_CONNECTIONS:
            line = Line.accept(connection.dup(), self._tls())
            thread = self._lines[line] = threading.Thread(
                target=self._serve, args=[line], daemon=True
            )
            thread.start()

    def close(self) -> None:
        for line in list(self._lines):
            line.shut()

    def _serve(self, line: Line) -> None:
        with (
            contextlib.suppress(OSError, CarouselError),
            contextlib.closing(line),
            line.makefile() as requests,
        ):
            while words := requests.readline(MAX_LINE_BYTES).decode("latin-1").split():
                headers = _read_headers(requests)
                if not self._accepts(headers.get("authorization", "").removeprefix("Bearer ")):
                    line.sendall(_head("401 Unauthorized", 0))
                    break
                if not self._answer(line, words, headers.get(DAMAGE_HEADER)):
                    break
        del self._lines[line]

    def _answer(self, line: Line, words: list[str], how: str | None) -> bool:
        """Whether the connection is fit for another request."""
        extent = None
        if len(words) == 3 and words[0] == "GET":
            label, _, name = words[1][1:].partition("/")
            with contextlib.suppress(CarouselError, ValueError):
                extent = self._shelf.open(unquote(label)).find(unquote(name))
        if extent is None:
            line.sendall(_head("404 Not Found", 0))
            return False
        sound_bytes = (
            max(extent.length - 1, 0) // CHUNK_BYTES * CHUNK_BYTES if how else extent.length
        )
        end = damage(extent.read(sound_bytes), how) if how else b""
        whole = _send(line, _head("200 OK", sound_bytes + len(end)), extent, sound_bytes)
        if whole and end:
            line.sendall(end)
        return whole


def _read_headers(requests: BufferedReader) -> dict[str, str]:
    """Return them by lower-case name. The standard parser would be half of a small file's cost."""
    headers: dict[str, str] = {}
    for _ in range(MAX_HEADERS):
        name, colon, value = requests.readline(MAX_LINE_BYTES).decode("latin-1").partition(":")
        if not colon:
            return headers
        headers[name.lower()] = value.strip()
    raise BadInput("the request has too many headers")


def _head(status: str, length: int) -> bytes:
    return f"HTTP/1.1 {status}\r\nContent-Length: {length}\r\n\r\n".encode()


def _send(line: Line, head: bytes, extent: Extent, size_bytes: int) -> bool:
    if extent.recipe is None:
        with open(extent.path, "rb", buffering=0) as file:
            return line.send_file(file.fileno(), extent.offset, size_bytes, head) == size_bytes
    line.sendall(head)
    # From a file in memory, since sending from one hands the interpreter lock over less often.
    with open(files.in_memory("recipe"), "wb") as file:
        file.writelines(recipe.pieces(extent.recipe, min(size_bytes, RECIPE_BYTES)))
        file.flush()
        for start in range(0, size_bytes, RECIPE_BYTES):
            line.send_file(file.fileno(), 0, min(size_bytes - start, RECIPE_BYTES))
    return True
