"""Watches when the certificates that the cluster's servers show, and old tokens, come to an end.

It asks the servers themselves, since a renewed file does nothing until its server has taken it up.
"""

import asyncio
import functools
import itertools
import ssl
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, NoReturn
from urllib.parse import urlsplit

from cryptography import x509

from carousel.common import units
from carousel.common.waits import first
from carousel.config import Site
from carousel.consensus.peers import Peers, poll
from carousel.errors import BadInput
from carousel.net import authorities, renewal, security
from carousel.net.security import TlsFiles
from carousel.protocol.alarms import Alarm

WARNING_S = 14 * 86_400
LOOK_EVERY_S = 60
# A server is looked at sooner if it has not answered, or has an alarm that a renewal would clear.
LOOK_AGAIN_S = 10
HANDSHAKE_S = 5


class Server(NamedTuple):
    node: str
    host: str
    port: int
    is_etcd: bool = False


class Shown(NamedTuple):
    chain: list[x509.Certificate]  # its own certificate first
    seen_at: float  # on the monotonic clock


class Certificates:
    def __init__(self, site: Site, name: str) -> None:
        self._site, self._name = site, name
        self._roles = renewal.Roles(site)
        self._shown: dict[Server, Shown] = {}
        self._alarms: list[Alarm] = []
        self._warnings: dict[str, list[str]] = {}  # of each storage node's own credentials

    async def watch(self, storage_urls: Callable[[], dict[str, str]]) -> None:
        """`storage_urls` gives the storage nodes in use, which cluster.toml need not all name."""
        await first(self._watch_servers(storage_urls), self._watch_endpoints(storage_urls))

    async def _watch_endpoints(self, storage_urls: Callable[[], dict[str, str]]) -> None:
        async with Peers(self._site) as peers:

            async def ask(url: str) -> list[str]:
                return await peers.call(url + renewal.WARNINGS_PATH, None, list[str], HANDSHAKE_S)

            for turn in itertools.count():
                urls, known = storage_urls(), self._warnings
                are_due = turn % round(LOOK_EVERY_S / LOOK_AGAIN_S) == 0
                said, _ = await poll(
                    (it for n, it in urls.items() if are_due or known.get(n) != []), ask
                )
                known = known | {name: said[url] for name, url in urls.items() if url in said}
                self._warnings = {name: known[name] for name in urls if name in known}
                await asyncio.sleep(LOOK_AGAIN_S)

    async def _watch_servers(self, storage_urls: Callable[[], dict[str, str]]) -> NoReturn:
        while True:
            servers = [*self._servers(storage_urls())]
            self._shown = {one: self._shown[one] for one in servers if one in self._shown}
            self._judge()
            for server in filter(self._is_due, servers):
                await self._look(server)
            self._judge()
            await asyncio.sleep(LOOK_AGAIN_S)

    def alarms(self) -> Iterator[Alarm]:
        yield from self._alarms
        if nodes := [name for name, warnings in self._warnings.items() if warnings]:
            message = f"for deliveries from {', '.join(nodes)}, {self._warnings[nodes[0]][0]}"
            yield Alarm("certificate_expiring", "[[endpoint]]", message)
        soon = time.time() + WARNING_S
        if ends := {role: at for role, at in self._roles.overlaps().items() if at < soon}:
            message = (
                f"the old tokens ({', '.join(sorted(ends))}) expire from "
                f"{units.moment(min(ends.values()))}. Give their holders new bundles before then"
            )
            yield Alarm("token_expiring", "", message)

    def _judge(self) -> None:
        """Keep one alarm for each node or authority, on the certificate that ends first."""
        found: dict[str, tuple[float, Alarm]] = {}
        trust = functools.cache(functools.partial(_trust, shown=self._shown.values()))
        with suppress(BadInput):  # an authority's file is being copied
            for server, shown in self._shown.items():
                files = self._files(server.node, server.is_etcd)
                for end, alarm in _ends(server.node, files, shown.chain, trust(files.authority)):
                    if end < found.get(alarm.subject, (time.time() + WARNING_S,))[0]:
                        found[alarm.subject] = end, alarm
            self._alarms = [alarm for _, alarm in found.values()]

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
        return any(alarm.subject == server.node for alarm in self._alarms)

    def _files(self, node: str, is_etcd: bool) -> TlsFiles:
        return (security.etcd_files if is_etcd else security.node_files)(self._site, node)

    async def _look(self, server: Server) -> None:
        """A server that cannot be reached keeps what it showed last. Other alarms name it."""
        own = self._files(self._name, server.is_etcd)
        with suppress(OSError, ValueError):
            self._shown[server] = Shown(await _shown_by(server, own), time.monotonic())


def _trust(path: Path, shown: Iterable[Shown]) -> dict[x509.Certificate, float]:
    """Return when each authority in the file ends.

    If a renewal has left this coordinator out, only the other servers' bridges tell of that end.
    """
    bridges = {one for it in shown for one in it.chain if authorities.is_bridge(one)}

    def end(authority: x509.Certificate) -> float:
        signed = (one for one in bridges if authorities.has_signed(authority, one))
        return min(map(authorities.ends_at, (authority, *signed)))

    return {one: end(one) for one in authorities.read(path)}


def _ends(
    node: str, files: TlsFiles, shown: list[x509.Certificate], trust: dict[x509.Certificate, float]
) -> Iterator[tuple[float, Alarm]]:
    """Yield when the node's certificate ends, and when its authorities do, each with an alarm."""

    def end(one: x509.Certificate) -> float:
        return trust.get(one, authorities.ends_at(one))

    def is_present_authority(one: x509.Certificate) -> bool:
        namesakes = (it for it in trust if it.subject == one.subject)
        return one in trust and trust[one] == max(map(authorities.ends_at, namesakes))

    bridges = set(filter(authorities.is_bridge, shown))
    chains = authorities.chains(shown[0], frozenset(shown).difference(bridges).union(trust))
    chain = max(chains, key=lambda it: (it[-1] in trust, min(map(end, it))))
    is_trusted = chain[-1] in trust
    is_bridged = any(authorities.has_signed(one, bridge) for one in trust for bridge in bridges)
    if is_bridged and (shown[0] in bridges or not is_trusted):
        return  # it has a certificate from the renewed authority
    name = files.authority.name
    for one in filter(is_present_authority, chain):
        message = f"the certificate of the authority in secrets/{name} {_fate(end(one))}"
        yield end(one), Alarm("certificate_expiring", name, message)
    ends_at = min(end(one) for one in chain if one is chain[0] or not is_present_authority(one))
    if not is_trusted and any(one.subject == chain[-1].issuer for one in trust):
        ends_at = 0
    fate = _fate(ends_at) if ends_at else "is from a replaced authority, and is refused"
    message = (
        f"the certificate of {node} {fate}. Replace secrets/{node}/{files.certificate.name} and "
        "its key on its machine"
    )
    yield ends_at, Alarm("certificate_expiring", node, message)


async def _shown_by(server: Server, own: TlsFiles) -> list[x509.Certificate]:
    """Nothing is sent after the handshake, so it needs no trust, and works on an expired one."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if server.is_etcd:  # which turns away a caller that has no certificate
        context.load_cert_chain(own.certificate, own.key)
    async with asyncio.timeout(HANDSHAKE_S):
        _, writer = await asyncio.open_connection(server.host, server.port, ssl=context)
    try:
        # The call is public only from Python 3.13.
        sent = writer.get_extra_info("ssl_object")._sslobj.get_unverified_chain()
        return [x509.load_pem_x509_certificate(one.public_bytes().encode()) for one in sent]
    finally:
        writer.close()


def _fate(ends_at: float) -> str:
    if ends_at > time.time():
        return f"expires at {units.moment(ends_at)}"
    return f"expired at {units.moment(ends_at)}, so new connections are refused"
