"""Finds the files that open campaigns have yet to take in.

What is due follows from the inventory and the task list alone, so a new leader only looks again.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn, Protocol, TypeVar

import pyarrow as pa

from carousel.consensus.interface import Blobs
from carousel.coordinator import tables
from carousel.coordinator.leader import Leader
from carousel.coordinator.offload import Offload
from carousel.core.campaigns.growth import is_open
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Patterns
from carousel.core.catalog.state import Catalog
from carousel.core.engine import Engine
from carousel.core.scheduler import Scheduler
from carousel.errors import BadInput, Conflict, Internal, TooLarge, Unavailable
from carousel.inputs import inventory, resolve
from carousel.protocol.alarms import Alarm
from carousel.protocol.commands import ChangeCampaign, Outcome
from carousel.units import count, duration

log = logging.getLogger(__name__)
B = TypeVar("B")

LOOK_EVERY_S = 1
# Growing rewrites the task list and makes a new plan, so a long list rests longer in between: half
# an hour at 20 million tasks.
REST_S_PER_TASK = 1_800 / 20_000_000
LEAST_REST_S = 2  # a shorter one is not worth keeping


@dataclass(slots=True)
class _Look:
    """The latest for one campaign."""

    version: int = -1  # of the inventory
    rests_until: float = 0
    refused_in: object = None  # the room that there was, if its new files did not fit
    left_out: str = ""  # which matching files it could not take in, and why


class Leading(Protocol):
    """What `Growth` needs of the `LeaderContext` that holds it."""

    leader: Leader
    catalog: Catalog
    engine: Engine[Scheduler]
    blobs: Blobs
    offload: Offload
    inventory_lock: asyncio.Lock

    def scratch(self) -> AbstractContextManager[Path]: ...

    def inventory_paths(self) -> list[Path]: ...

    async def publish(self, path: Path, load: Callable[[Path], B]) -> tuple[str, B]: ...


class Growth:
    def __init__(self, leading: Leading) -> None:
        self._leading, self._lock = leading, asyncio.Lock()
        self._looks: dict[int, _Look] = {}

    async def follow(self) -> NoReturn:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            if self._leading.inventory_lock.locked():  # its holder is to have the news
                continue
            with self._leading.leader.alone("the search for open campaigns' new files"):
                await self.catch_up()

    async def catch_up(self) -> list[str]:
        """Return the news, for whoever has just changed the inventory."""
        leading, news = self._leading, []
        for campaign in leading.catalog.campaigns.copy():
            if not is_open(campaign):
                leading.engine.context.clear_alarm("files_not_taken_in", campaign.name)
                continue
            look = self._looks.setdefault(campaign.id, _Look())
            if (rest_s := look.rests_until - leading.leader.now()) > 0:
                news.append(f"{campaign.name} looks for new files in {duration(rest_s)}")
                continue
            try:
                news += [await self._look(campaign), look.left_out]
            except (Unavailable, Internal, OSError) as error:
                look.rests_until = leading.leader.now() + 10 * LOOK_EVERY_S
                log.warning("cannot take in new files", extra={"cause": str(error)})
                self._alarm(campaign, f"{campaign.name} cannot take in new files now: {error}")
        return list(filter(None, news))

    async def close(self, command: ChangeCampaign) -> Outcome:
        """Every file that was added before is taken in first."""
        leading = self._leading
        campaign = leading.catalog.campaign(command.campaign)
        async with leading.inventory_lock:
            news = ""
            if is_open(campaign) and not command.dry_run:
                news = await self._look(campaign, whole=not command.leave_out)
            left_out = self._looks.get(campaign.id, _Look()).left_out if is_open(campaign) else ""
            if left_out and not command.leave_out:
                raise Conflict(f"{left_out}. Mend that, or close it with --leave-out")
            outcome = await leading.leader.ask(leading.engine.command, command, None)
        outcome.message = "; ".join(filter(None, [news, outcome.message, left_out]))
        return outcome

    async def _look(self, campaign: Campaign, whole: bool = False) -> str:
        """With `whole`, it takes in nothing if it must leave some files out."""
        leading, look = self._leading, self._looks.setdefault(campaign.id, _Look())
        async with self._lock:
            version, room, news = len(leading.catalog.site.inventory), self._room(), ""
            stands = look.refused_in is None or (look.refused_in == room and not whole)
            if look.version == version and stands:
                return news
            leading.engine.context.clear_alarm("files_not_taken_in", campaign.name)
            try:
                news, look.left_out = await self._extend(campaign, whole)
                look.refused_in = None
                if whole and look.left_out:
                    return news
            except (BadInput, TooLarge) as refusal:
                look.refused_in = room
                look.left_out = f"{campaign.name} cannot take in its new files: {refusal}"
                self._alarm(campaign, look.left_out)
            look.version, rest_s = version, REST_S_PER_TASK * campaign.tasks.count
            if news and rest_s > LEAST_REST_S:
                look.rests_until = leading.leader.now() + rest_s
            return news

    def _room(self) -> object:
        """A refusal is worth another review once this has changed."""
        site = self._leading.catalog.site
        nodes = [(node.most_bytes, node.standing, node.draining) for node in site.nodes]
        return site.buffer_limit_bytes, nodes

    async def _extend(self, campaign: Campaign, whole: bool) -> tuple[str, str]:
        leading, patterns = self._leading, campaign.facts.declared.patterns
        source = leading.blobs.path(campaign.facts.waiting_blob or campaign.blob)
        with leading.scratch() as path:
            work = leading.inventory_paths(), patterns, source, path
            awaited = await leading.offload.run_large(len(leading.catalog.files), _append, *work)
            left_out = f"{campaign.name} has files that wait for a shared input: {awaited}"
            if not path.exists() or (whole and awaited):
                return "", left_out * bool(awaited)
            blob, tasks = await leading.publish(path, tables.MappedTasks)
        outcome = await leading.leader.ask(leading.engine.extend, campaign, blob, tasks)
        return outcome.message, left_out * bool(awaited)

    def _alarm(self, campaign: Campaign, message: str) -> None:
        cures = (
            f"carousel inventory list --campaign {campaign.name} --uncovered",
            f"carousel close {campaign.name} --leave-out",
        )
        alarm = Alarm("files_not_taken_in", campaign.name, message, cures)
        self._leading.engine.context.raise_alarm(alarm)


def _append(known: list[Path], patterns: Patterns | None, source: Path, target: Path) -> str:
    """Write the longer list, if there are further tasks. Name what others wait for."""
    if patterns is None:
        raise ValueError("only an open campaign has patterns")
    tasks = tables.read(source)
    further = resolve.further(patterns, tables.inventory(known, inventory.SCHEMA), tasks)
    if len(further.tasks):
        tables.write(pa.concat_tables([tasks, further.tasks]), target)
    if not (lacking := len(further.unknown)):
        return ""
    first = further.unknown["name"][0].as_py()
    return f"the inventory lacks {first!r}" + f" and {count(lacking - 1, 'other')}" * (lacking > 1)
