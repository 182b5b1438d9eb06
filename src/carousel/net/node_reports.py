"""A node tells each coordinator how to restart it, and which edits of cluster.toml it lacks."""

import asyncio
import hashlib
import os
import shlex
import socket
import sys
import time
from collections import defaultdict
from collections.abc import Coroutine, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn

import aiohttp
import msgspec

from carousel import release
from carousel.common import waits
from carousel.config import FILE_NAME, Cluster, Site
from carousel.errors import CarouselError
from carousel.net import http
from carousel.protocol import levels
from carousel.protocol.operation import REPORTS_PATH, Capacity, NodeReport

LOOK_EVERY_S = 2
REPEAT_S = 30  # an unchanged report is sent again after this
SEND_TIMEOUT_S = 5
RUN_FOLDER = "run"  # where `carousel up` keeps its nodes' process ids
DIGEST_CHARACTERS = 12
MAX_NAMED = 5


def settings_of(cluster: Cluster, name: str) -> dict[str, str]:
    """Return a digest of each part of cluster.toml that this node reads only when it starts."""
    keys = ["tls", "timers", "tape", "library"]
    if any(node.name == name for node in cluster.coordinator):
        keys += ["name", "consensus", "witnesses", "gone_witnesses", "tape_services"]
    else:
        keys += ["open_data_networks"]
    parts = {key: getattr(cluster, key) for key in keys}
    parts |= {f"the entry of {name}": node for node in cluster.listeners if node.name == name}
    return {
        key: hashlib.sha256(msgspec.json.encode(part)).hexdigest()[:DIGEST_CHARACTERS]
        for key, part in parts.items()
    }


def differing(running: dict[str, str], written: dict[str, str]) -> list[str]:
    return [key for key, digest in running.items() if written.get(key) != digest]


def unsent_edits(written: Cluster, reports: list[NodeReport], now: Capacity) -> Iterator[str]:
    """Describe where this cluster.toml differs from the nodes' own. Alarms cover the rest."""
    behind = defaultdict[str, list[str]](list)
    for report in reports:
        for key in differing(report.settings, settings_of(written, report.name)):
            if key not in report.unapplied:
                behind[key].append(report.name)
    for key, names in behind.items():
        nodes = ", ".join(sorted(names)[:MAX_NAMED]) + (", ..." if len(names) > MAX_NAMED else "")
        yield f"differs from what runs on {nodes}, in {key}: copy it there, and restart each node"
    members = {node.name for node in written.coordinator}
    theirs = [report for report in reports if report.name in members]
    if theirs and written.cap_bytes not in {now.cap_bytes, *(it.cap_bytes for it in theirs)}:
        yield f"has a cap that is not in force: give `carousel cap {written.cap_bytes}B`"
    for pool in written.pools if theirs else ():
        if pool not in now.pools and not any(pool in it.pools for it in theirs):
            yield f"has a pool that is not in use: give `carousel pool add {pool}`"


def restart_command(site: Site, name: str) -> str:
    """Return the command that starts this process again, in the way that it was started."""
    unit = Path("/proc/self/cgroup").read_text().strip().rpartition("/")[2]
    if unit.startswith("carousel") and unit.endswith(".service"):
        return shlex.join(["sudo", "systemctl", "restart", unit.removesuffix(".service")])
    with suppress(FileNotFoundError):
        if (site.folder / RUN_FOLDER / f"{name}.pid").read_text().split()[:1] == [str(os.getpid())]:
            where = f"{name} --cluster {shlex.quote(str(site.folder))}"
            return f"carousel down {where} && carousel up {where}"
    cluster = [] if "--cluster" in sys.argv else ["--cluster", str(site.folder)]
    words = shlex.join(["carousel", *sys.argv[1:], *cluster])
    return f"cd {shlex.quote(os.getcwd())} && {words}"


async def reporting(site: Site, name: str, node: Coroutine[Any, Any, object]) -> None:
    """Run a node, and keep the coordinators told of it."""
    await waits.first(node, _Reporter(site, name).run())


class _Reporter:
    def __init__(self, site: Site, name: str) -> None:
        self._site, self._name, self._release = site, name, release()
        self._settings, self._pools = settings_of(site.cluster, name), set(site.cluster.pools)
        self._sent: dict[str, tuple[NodeReport, float]] = {}  # by coordinator's URL

    async def run(self) -> NoReturn:
        async with http.session(self._site, "node") as session:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)  # first: a node that cannot start says nothing
                with suppress(OSError):  # such as a lack of descriptors, which the node survives
                    report, urls = self._report(), self._site.coordinator_urls().values()
                    await asyncio.gather(*(self._send(session, url, report) for url in urls))

    def _report(self) -> NodeReport:
        site, name = self._site, self._name
        written, own = site.reread(), [it for it in site.cluster.listeners if it.name == name]
        unapplied = differing(self._settings, settings_of(written, name))
        if "consensus" in self._settings and not self._pools <= set(written.pools):
            unapplied.append("pools")
        return NodeReport(
            name=name,
            host=own[0].host if own and not own[0].on_loopback else socket.gethostname(),
            restart=restart_command(site, name),
            settings=self._settings,
            unapplied=unapplied,
            unreadable=site.unreadable[:1_000],
            edited_at=0 if site.unreadable else (site.folder / FILE_NAME).stat().st_mtime,
            cap_bytes=written.cap_bytes,
            pools=written.pools,
            release=self._release,
            level=levels.LEVEL,
        )

    async def _send(self, session: aiohttp.ClientSession, url: str, report: NodeReport) -> None:
        sent, sent_at = self._sent.get(url, (None, 0))
        if sent == report and time.monotonic() < sent_at + REPEAT_S:
            return
        with suppress(*http.UNREACHABLE, CarouselError):  # the node's own link tells of those
            async with (
                asyncio.timeout(SEND_TIMEOUT_S),
                session.post(url + REPORTS_PATH, data=msgspec.json.encode(report)) as reply,
            ):
                await http.check(reply)
            self._sent[url] = report, time.monotonic()
