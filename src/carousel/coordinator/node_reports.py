"""The nodes' latest reports. They make the commands in a status right for each node's host.

Each coordinator saves them, since a node's restart command is needed while the node is down. They
are only advice, so they are not in the log.
"""

import asyncio
import math
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from carousel.common import files
from carousel.common.units import size
from carousel.config import Site
from carousel.core.context import Context
from carousel.errors import TooLarge
from carousel.net.node_reports import REPEAT_S
from carousel.protocol.alarms import NODE_KINDS, Alarm
from carousel.protocol.operation import NodeReport
from carousel.protocol.status import CampaignStatus, Status
from carousel.protocol.tape import TAPE

MAX_NODES = 10_000
SAVE_EVERY_S = 1
FRESH_S = 2.5 * REPEAT_S


class NodeReports:
    def __init__(self, site: Site, path: Path) -> None:
        self._site, self._path = site, path
        self.latest: dict[str, NodeReport] = {}
        self._heard_at: dict[str, float] = {}  # on the monotonic clock
        self._changed = asyncio.Event()
        with suppress(OSError, msgspec.DecodeError):  # every running node reports again
            self.latest = msgspec.json.decode(path.read_bytes(), type=dict[str, NodeReport])

    def note(self, report: NodeReport) -> None:
        if report.name not in self.latest and len(self.latest) >= MAX_NODES:
            raise TooLarge(f"{MAX_NODES:,} nodes have reported, which is the limit")
        if self.latest.get(report.name) != report:
            self._changed.set()
        self.latest[report.name], self._heard_at[report.name] = report, time.monotonic()

    async def keep_saved(self) -> NoReturn:
        while True:
            await self._changed.wait()
            self._changed.clear()
            text = msgspec.json.encode(self.latest)
            with suppress(OSError):  # the log tells of a failing disk
                await asyncio.to_thread(files.write_atomic, self._path, text)
            await asyncio.sleep(SAVE_EVERY_S)

    def fresh(self) -> list[NodeReport]:
        """Return the reports of the nodes that are still reporting."""
        since = time.monotonic() - FRESH_S
        return [it for it in self.latest.values() if self._heard_at.get(it.name, -math.inf) > since]

    def alarms(self, context: Context) -> Iterator[Alarm]:
        """Yield an alarm for each node whose cluster.toml is not what is in force."""
        coordinators = {node.name for node in self._site.cluster.coordinator}
        for report in self.fresh():
            found = list(_of_own_settings(report))
            if report.name in coordinators and not report.unreadable:
                found += _of_capacity(report, context)
            if found:
                message = f"the cluster.toml of {report.name} " + ", and ".join(x for x, _ in found)
                cures = tuple(cure for _, cures in found for cure in cures)
                yield Alarm("settings_not_applied", report.name, message, cures)

    def locate(self, status: Status) -> None:
        """Give each alarm about a node its host, and each command that starts a node its form."""
        alarms = list(map(self.located, status.alarm_details))
        status.alarms, status.alarm_details = [alarm.text for alarm in alarms], alarms
        self.locate_rows(status.campaigns)

    def locate_rows(self, rows: list[CampaignStatus]) -> None:
        for row in rows:
            row.why.commands = self._commands(row.why.commands)

    def located(self, alarm: Alarm) -> Alarm:
        host, commands = alarm.host, alarm.commands
        if alarm.kind in NODE_KINDS:
            host = self._host_of(alarm.subject)
        elif started := next(filter(None, map(_node_started_by, commands)), None):
            host = self._host_of(started)
        return replace(alarm, host=host, commands=tuple(self._commands(commands)))

    def _host_of(self, name: str) -> str:
        if name in self.latest:
            return self.latest[name].host
        return next((node.host for node in self._site.cluster.listeners if node.name == name), "")

    def _commands(self, commands: Sequence[str]) -> list[str]:
        reports = (self.latest.get(_node_started_by(command)) for command in commands)
        return [
            _restart(report) if report else command
            for report, command in zip(reports, commands, strict=True)
        ]


def _node_started_by(command: str) -> str:
    """Return the node that a command of the core starts, or nothing for any other command."""
    match command.split():
        case ["carousel", "storage" | "tape" | "coordinator", name]:
            return name
        case ["carousel", "tape"]:
            return TAPE
    return ""


def _restart(report: NodeReport) -> str:
    return f"{report.restart}  # on {report.host}"


def _of_own_settings(report: NodeReport) -> Iterator[tuple[str, list[str]]]:
    if report.unreadable:
        yield f"cannot be read, so {report.name} could not start again: {report.unreadable}", []
    elif {"witnesses", "gone_witnesses"} & set(report.unapplied):
        yield "has other witnesses, which take a restart of all coordinators together", []
    elif report.unapplied:
        keys = ", ".join(report.unapplied)
        yield f"has changes that take effect only when it restarts: {keys}", [_restart(report)]


def _of_capacity(report: NodeReport, context: Context) -> Iterator[tuple[str, list[str]]]:
    """A file that is older than the last `carousel cap` has been overruled, and is no edit."""
    settings, cap = context.settings, context.catalog.site.cap
    if report.cap_bytes != settings.cap_bytes and (cap is None or report.edited_at > cap.at):
        said = f"gives a cap of {size(report.cap_bytes)}, but the cap is {size(settings.cap_bytes)}"
        yield said + ", as a command has set it" * bool(cap), [f"carousel cap {report.cap_bytes}B"]
    if new := [pool for pool in report.pools if pool not in settings.pools]:
        yield (
            f"has pools that are not in use: {', '.join(new)}",
            [f"carousel pool add {pool}" for pool in new],
        )
