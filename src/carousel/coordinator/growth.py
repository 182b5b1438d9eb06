"""Finds the files that open campaigns have yet to take in.

What is due follows from the inventory and the task list alone, so a new leader only looks again.
The log says how far the last search got, which spares it a pass over all files.
"""

import asyncio
import logging
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from carousel.common.units import count, duration
from carousel.coordinator import tables
from carousel.coordinator.context import LeaderContext, Look
from carousel.core.campaigns.growth import is_open
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Declared, Patterns, Searched
from carousel.errors import BadInput, Conflict, Internal, TooLarge, Unavailable
from carousel.inputs import resolve
from carousel.inputs.archive import Archive, Ids, Version
from carousel.protocol.alarms import Alarm
from carousel.protocol.commands import ChangeCampaign, Outcome
from carousel.protocol.patterns import with_plain_sets

log = logging.getLogger(__name__)

LOOK_EVERY_S = 1
# A list with several inputs a task is proven anew whenever it grows, so a long one rests in
# between: half an hour at 20 million tasks.
REST_S_PER_TASK = 1_800 / 20_000_000
LEAST_REST_S = 2  # a shorter one is not worth keeping


async def follow(leading: LeaderContext) -> NoReturn:
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        if leading.inventory_lock.locked():  # its holder is to have the news
            continue
        with leading.leader.alone("the search for open campaigns' new files"):
            await catch_up(leading)


def submitted(leading: LeaderContext, name: str, version: Version) -> None:
    """Note that a new campaign has all the files that were due at this version."""
    if (campaign := leading.catalog.campaign(name)).id not in leading.looks:
        leading.looks[campaign.id] = Look(version)
        _note_complete(leading, campaign, version)


def _note_complete(leading: LeaderContext, campaign: Campaign, version: Version) -> None:
    if is_open(campaign) and campaign.facts.searched != version:
        record = leading.engine.context.record
        leading.leader.feed(lambda now: record(Searched(now, campaign.id, version)))


async def catch_up(leading: LeaderContext) -> list[str]:
    """Return the news, for whoever has just changed the inventory."""
    news = []
    for campaign in _open_campaigns(leading):
        if not is_open(campaign):  # it was closed meanwhile
            continue
        look = leading.looks.setdefault(campaign.id, Look())
        if (rest_s := look.rests_until - leading.leader.now()) > 0:
            news.append(f"{campaign.name} looks for new files in {duration(rest_s)}")
            continue
        try:
            news += [await _look(leading, campaign), look.left_out]
        except (Unavailable, Internal, OSError) as error:
            look.rests_until = leading.leader.now() + 10 * LOOK_EVERY_S
            log.warning("cannot take in new files", extra={"cause": str(error)})
            news.append(f"{campaign.name} cannot take in new files now: {error}")
            _alarm(leading, campaign, news[-1])
    return list(filter(None, news))


def _open_campaigns(leading: LeaderContext) -> list[Campaign]:
    """Return those that take in new files, and forget the looks of all others."""
    catalog, looks = leading.catalog, leading.looks
    for number in [number for number in looks if not is_open(catalog.campaigns[number])]:
        leading.engine.context.clear_alarm("files_not_taken_in", catalog.campaigns[number].name)
        del looks[number]
    growing = (it for it in catalog.unfinished.values() if it.facts.growing)
    return [it for it in growing if is_open(it) and not it.set_aside_by]


async def close(leading: LeaderContext, command: ChangeCampaign) -> Outcome:
    """Every file that was added before is taken in first."""
    campaign = leading.catalog.campaign(command.campaign)
    async with leading.inventory_lock:
        news = ""
        if is_open(campaign) and not command.dry_run:
            news = await _look(leading, campaign, whole=not command.leave_out)
        left_out = leading.looks.get(campaign.id, Look()).left_out if is_open(campaign) else ""
        if left_out and not command.leave_out:
            raise Conflict(f"{left_out}. Mend that, or close it with --leave-out")
        outcome = await leading.leader.ask(leading.engine.command, command, None)
    outcome.message = "; ".join(filter(None, [news, outcome.message, left_out]))
    return outcome


async def _look(leading: LeaderContext, campaign: Campaign, whole: bool = False) -> str:
    """With `whole`, it takes in nothing if it must leave some files out."""
    look = leading.looks.setdefault(campaign.id, Look())
    async with leading.growth_lock:
        version, room, news = (await leading.archive()).version, _room(leading), ""
        stands = look.refused_in is None or (look.refused_in == room and not whole)
        if look.version == version and stands:
            return news
        leading.engine.context.clear_alarm("files_not_taken_in", campaign.name)
        try:
            since = campaign.facts.searched and Version(*campaign.facts.searched)
            news, look.left_out = await _extend(leading, campaign, since, whole)
            look.refused_in = None
            if not look.left_out:
                _note_complete(leading, campaign, version)
            elif whole:
                return news
        except (BadInput, TooLarge) as refusal:
            look.refused_in = room
            look.left_out = f"{campaign.name} cannot take in its new files: {refusal}"
            _alarm(leading, campaign, look.left_out)
        look.version, rest_s = version, REST_S_PER_TASK * campaign.tasks.count
        if news and rest_s > LEAST_REST_S and not campaign.longest.single:
            look.rests_until = leading.leader.now() + rest_s
        return news


def _room(leading: LeaderContext) -> object:
    """A refusal is worth another review once this has changed."""
    site = leading.catalog.site
    nodes = [(node.most_bytes, node.standing, node.draining) for node in site.nodes]
    return site.buffer_limit_bytes, nodes


async def _extend(
    leading: LeaderContext, campaign: Campaign, since: Version | None, whole: bool
) -> tuple[str, str]:
    with leading.scratch() as path:
        work = _patterns_of(campaign.facts.declared), campaign.longest.inputs, since, path
        edition = await leading.dataset_edition()
        awaited = await leading.ask_archive(0, _write_piece, *work)
        left_out = f"{campaign.name} has files that wait for a shared input: {awaited}"
        if not path.exists() or (whole and awaited):
            return "", left_out * bool(awaited)
        blob, piece = await leading.publish(path, tables.MappedTasks)
    await asyncio.to_thread(campaign.longest.plus, piece)  # the first may copy the list
    outcome = await leading.leader.ask(leading.engine.extend, campaign, blob, piece, edition)
    return outcome.message, left_out * bool(awaited)


def _alarm(leading: LeaderContext, campaign: Campaign, message: str) -> None:
    cures = (
        f"carousel inventory list --campaign {campaign.name} --uncovered",
        f"carousel close {campaign.name} --leave-out",
    )
    alarm = Alarm("files_not_taken_in", campaign.name, message, cures)
    leading.engine.context.raise_alarm(alarm)


def _patterns_of(declared: Declared) -> Patterns | None:
    if declared.strict_inputs or not declared.patterns:
        return declared.patterns
    return replace(declared.patterns, names=list(map(with_plain_sets, declared.patterns.names)))


def _write_piece(
    archive: Archive, patterns: Patterns | None, taken: Ids, since: Version | None, target: Path
) -> str:
    """Write the further tasks, if there are any. Name what others wait for."""
    if patterns is None:
        raise ValueError("only an open campaign has patterns")
    further = resolve.further(patterns, archive, taken, since)
    if len(further.tasks):
        tables.write(further.tasks, target)
    if not (lacking := len(further.unknown)):
        return ""
    first = further.unknown["name"][0].as_py()
    return f"the inventory lacks {first!r}" + f" and {count(lacking - 1, 'other')}" * (lacking > 1)
