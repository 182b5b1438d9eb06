"""Watches when the certificates that the cluster's servers show come to their end.

It asks the servers themselves, since a renewed file does nothing until its server has taken it up.
"""

import asyncio
import math
import ssl
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import NamedTuple, NoReturn
from urllib.parse import urlsplit

from cryptography import x509

from carousel import units
from carousel.config import Site
from carousel.net import security
from carousel.net.security import TlsFiles
from carousel.protocol.alarms import Alarm

WARNING_S = 14 * 86_400
LOOK_EVERY_S = 600
# A server is looked at sooner if it has not answered, or has an alarm that a renewal would clear.
LOOK_AGAIN_S = 10
HANDSHAKE_S = 5


class Server(NamedTuple):
    node: str
    host: str
    port: int
    is_etcd: bool = False


class Shown(NamedTuple):
    """When a server's certificate ends, and that of its authority, in seconds since 1970."""

    ends_at: float
    authority_ends_at: float
    seen_at: float  # on the monotonic clock


class Certificates:
    def __init__(self, site: Site, name: str) -> None:
        self._site, self._name = site, name
        self._shown: dict[Server, Shown] = {}

    async def watch(self, storage_urls: Callable[[], dict[str, str]]) -> NoReturn:
        """`storage_urls` gives the storage nodes in use, which cluster.toml need not all name."""
        while True:
            servers = [*self._servers(storage_urls())]
            self._shown = {one: self._shown[one] for one in servers if one in self._shown}
            for server in filter(self._is_due, servers):
                await self._look(server)
            await asyncio.sleep(LOOK_AGAIN_S)

    def alarms(self) -> Iterable[Alarm]:
        """Returns one alarm for each node or authority, on the certificate that ends first."""
        found: dict[str, tuple[float, Alarm]] = {}
        for server, shown in self._shown.items():
            for ends_at, alarm in self._alarms_of(server, shown):
                if ends_at < found.get(alarm.subject, (time.time() + WARNING_S,))[0]:
                    found[alarm.subject] = ends_at, alarm
        return [alarm for _, alarm in found.values()]

    def _alarms_of(self, server: Server, shown: Shown) -> Iterator[tuple[float, Alarm]]:
        files = self._files(server.node, server.is_etcd)
        node, authority = server.node, files.authority.name
        message = (
            f"the certificate of {node} {_fate(shown.ends_at)}. Replace secrets/{node}/"
            f"{files.certificate.name} and its key on its machine, and restart it"
        )
        yield shown.ends_at, Alarm("certificate_expiring", node, message)
        if (ends_at := shown.authority_ends_at) < math.inf:
            message = f"the certificate of the authority in secrets/{authority} {_fate(ends_at)}"
            yield ends_at, Alarm("certificate_expiring", authority, message)

    def _servers(self, storage_urls: dict[str, str]) -> Iterator[Server]:
        cluster = self._site.cluster
        if len(cluster.coordinator) > 1:
            yield from (Server(n.name, n.host, n.etcd_peer_port, True) for n in cluster.coordinator)
        if cluster.tls:
            yield from (Server(n.name, n.host, n.port) for n in cluster.coordinator)
            yield from (Server(n.name, n.host, n.port) for n in cluster.tape_servers)
            for name, url in storage_urls.items():
                if (parts := urlsplit(url)).hostname and parts.port:
                    yield Server(name, parts.hostname, parts.port)

    def _is_due(self, server: Server) -> bool:
        shown = self._shown.get(server)
        if shown is None or time.monotonic() > shown.seen_at + LOOK_EVERY_S:
            return True
        return min(shown.ends_at, shown.authority_ends_at) < time.time() + WARNING_S

    def _files(self, node: str, is_etcd: bool) -> TlsFiles:
        return (security.etcd_files if is_etcd else security.node_files)(self._site, node)

    async def _look(self, server: Server) -> None:
        """A server that cannot be reached keeps what it showed last. Other alarms name it."""
        own = self._files(self._name, server.is_etcd)
        with suppress(OSError, ValueError):
            certificate = await _shown_by(server, own)
            trusted = x509.load_pem_x509_certificates(own.authority.read_bytes())
            ends = (_end(one) for one in trusted if one.subject == certificate.issuer)
            shown = Shown(_end(certificate), max(ends, default=math.inf), time.monotonic())
            self._shown[server] = shown


async def _shown_by(server: Server, own: TlsFiles) -> x509.Certificate:
    """Nothing is sent after the handshake, so it needs no trust, and works on an expired one."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if server.is_etcd:  # which turns away a caller that has no certificate
        context.load_cert_chain(own.certificate, own.key)
    async with asyncio.timeout(HANDSHAKE_S):
        _, writer = await asyncio.open_connection(server.host, server.port, ssl=context)
    try:
        return x509.load_der_x509_certificate(writer.get_extra_info("ssl_object").getpeercert(True))
    finally:
        writer.close()


def _end(certificate: x509.Certificate) -> float:
    return certificate.not_valid_after_utc.timestamp()


def _fate(ends_at: float) -> str:
    if ends_at > time.time():
        return f"expires at {units.moment(ends_at)}"
    return f"expired at {units.moment(ends_at)}, so new connections are refused"
