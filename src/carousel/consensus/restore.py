"""Making a backup the seed of one coordinator, from which the cluster then forms anew."""

import asyncio
import shutil
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO

import msgspec
from msgspec.structs import replace

from carousel.common import files
from carousel.common.waits import in_thread
from carousel.config import Site
from carousel.consensus import backup, forgotten, frames, rules
from carousel.consensus.folder import Folder
from carousel.consensus.frames import Head
from carousel.consensus.history import History
from carousel.consensus.interface import Restored
from carousel.consensus.marks import RETRY_S
from carousel.consensus.peers import Peers, poll
from carousel.consensus.rules import Unsealed
from carousel.consensus.witness import Ask, WitnessReply, tell_stopped
from carousel.errors import Conflict, Corrupt, Unavailable
from carousel.net import security
from carousel.protocol.base import EPOCH_SHIFT

# If witnesses cannot say how far epochs went, skip this many, and one more for each minute of the
# backup's age. The clock also tells two restores of one backup apart.
BLIND_SKIP = 1_000
LAST_EPOCH = 2 ** (63 - EPOCH_SHIFT) - 1  # or ids would not fit their columns
MOST_OF_THE_REST = 1 / 16  # that a skip may take, whatever a wrong clock says
STARTING_S = 15  # that witnesses are waited for, since systemd returns before they listen


class Report(msgspec.Struct):
    taken_at: float
    sequence: int  # the backup's last entry
    lost_entries: int  # that are known to have followed it
    exact: (
        bool  # whether the witnesses vouch that no more did, and the backup is a part of their log
    )
    epoch: int  # of the first leader to come
    forgotten_redos: list[str] = []  # as far as they are known, and the last few only
    holds_campaigns: bool = False  # those whose outputs were redone since, by these or by others
    redos_known: bool = True  # if not, all are held, unless the witnesses can tell at the start


@dataclass(frozen=True, slots=True)
class _Evidence:
    heads: list[Head]  # that are to be found anywhere
    mark: Head | None  # the last, if the witnesses vouch that it is
    floor: int  # above every generation that is known to have begun
    epoch: int  # the greatest that is known
    knew: int  # the generation that an earlier restore, never started, was meant to replace
    heard: dict[str, WitnessReply]


async def restore(
    site: Site, name: str, data: Path, path: Path, *, dry_run: bool = False
) -> Report:
    site.coordinator(name)
    folder = Folder(site, name, data)
    with files.locked(folder.path):
        manifest, history = await in_thread(lambda: backup.read(site, path))
        async with Peers(site) as peers:
            if not dry_run:
                await _tell(peers, name, Ask(), "nothing was restored")
            known = await _evidence(peers, folder, history.head)
            heads = [history.head, *known.heads]
            age_minutes = max(0, int(time.time() - manifest.taken_at) // 60)
            epoch = max(known.epoch, history.head.epoch)
            age_minutes = min(age_minutes, int((LAST_EPOCH - epoch) * MOST_OF_THE_REST))
            skip = 0 if known.mark else BLIND_SKIP + max(0, age_minutes)
            if (epoch := epoch + skip) >= LAST_EPOCH:
                raise Conflict(
                    f"this cluster has used up its {LAST_EPOCH:,} epochs: make a new one"
                )
            lost_entries = max(0, (known.mark or max(heads)).sequence - manifest.sequence)
            exact = known.mark is not None and _descends(known.mark, history.head)
            report = Report(manifest.taken_at, manifest.sequence, lost_entries, exact, epoch + 1)
            redos = (known.mark or max(heads)).redos
            names = (one[1] for one in redos if one not in history.head.redos)
            report.forgotten_redos = list(dict.fromkeys(names))
            redone = forgotten.redone_in([known.mark] if known.mark else heads, history.head)
            report.holds_campaigns = bool(forgotten.since(redone, history.head))
            generation = max(known.floor, history.head.generation) + 1 + skip
            # The clock puts it after the earlier restores that nobody in reach knows of.
            generation = max(generation, int(time.time() * 1_000))
            sequence, roster = manifest.sequence + 1, peers.roster
            report.redos_known = _shows_redos(roster, known, history.head, generation)
            if dry_run:
                return report
            head = Head(
                generation, epoch, sequence, b"", "", generation, history.head.redos, redone
            )
            restored = Restored(sequence, epoch + 1, keeps_shares=False, at=time.time())
            restored.lossless = exact and not lost_entries
            restored.holds = not restored.lossless
            if not (known.mark and report.redos_known):
                restored.unvouched = history.head.generation, history.head.origin
            held = redone if report.redos_known else (*redone, forgotten.unknown(head))
            restored = forgotten.holding(restored, held, history.head)
            link = frames.encode_link(history.head.digest, restored)
            head = roster.stamp(replace(head, digest=frames.digest_of(link)))
            seed = History(history.base, [*history.links, link], head)
            note = Unsealed(generation, max(known.knew, max(heads).generation), time.time())
            await in_thread(lambda: _plant(site, folder, path, seed, note))
            seal = Ask(generation, restores=True)
            if await _tell(peers, name, seal, "the restore is unfinished") < roster.marks_needed:
                folder.record_unsealed(None)  # whoever forms a generation will hear of this one
    return report


async def _tell(peers: Peers, name: str, ask: Ask, otherwise: str) -> int:
    """Tell enough witnesses to make the other coordinators wait. Return how many do not run."""
    site, witnesses, ends_at = peers.site, peers.roster.witnesses, time.monotonic() + STARTING_S
    needed = peers.roster.marks_needed * _may_have_rivals(site, name)
    while True:
        _, silent = await poll(witnesses, lambda witness: peers.ask(witness, ask))
        untold = [it for it in sorted(silent) if not await tell_stopped(site, it, ask)]
        if len(witnesses) - len(untold) >= needed:
            return len(silent)
        if time.monotonic() >= ends_at:
            raise Unavailable(
                f"{otherwise}: {needed} of the witnesses must hear of it, or the other "
                f"coordinators could go on from their own logs. Start {', '.join(untold)}, on "
                "empty disks if theirs are gone, and restore again"
            )
        await asyncio.sleep(RETRY_S)


def _may_have_rivals(site: Site, name: str) -> bool:
    """Say whether another coordinator has a log, or runs from a folder that cannot be seen here."""
    host = site.coordinator(name).host
    return any(
        other.host != host
        or not security.etcd_files(site, other.name).key.exists()
        or (site.data(other.name) / "consensus" / "live").exists()
        for other in site.cluster.coordinator
        if other.name != name
    )


def _shows_redos(roster: rules.Roster, known: _Evidence, saved: Head, generation: int) -> bool:
    """A cluster with no witnesses believes the log on its disk, as it does at any start."""
    if not roster.witnesses:
        return any(saved <= head and head.generation != head.origin for head in known.heads)
    return forgotten.can_tell(roster, known.heard, saved, generation)


def _descends(mark: Head, saved: Head) -> bool:
    """Whether the backup is a part of the marked log. A restore in between may have forked it."""
    if mark.sequence == saved.sequence:
        return mark.digest == saved.digest
    if mark.generation == saved.generation:
        return True
    return 0 < mark.origin <= saved.generation < mark.generation and saved.sequence < mark.sequence


async def _evidence(peers: Peers, folder: Folder, saved: Head) -> _Evidence:
    standings, _ = await poll(peers.roster.coordinators, peers.standing)
    if running := sorted(name for name, one in standings.items() if one.generation):
        raise Conflict(f"{', '.join(running)} must be stopped before a restore")
    disks = [one.disk for one in standings.values()]
    with suppress(Corrupt):
        found = await in_thread(folder.salvage)
        disks.append(replace(folder.describe(found), head=found.greatest))
    several = len(peers.roster.coordinators) > 1
    heard, others = await asyncio.gather(peers.witness_replies(), peers.bystanders())
    witness_replies = [*heard.values(), *others.values()]
    marks = [said.mark for said in witness_replies if said.mark]
    logs = [disk.head for disk in disks if disk.head]
    if several:  # the seed of a restore that was never started is no log that could be lost
        logs = [head for head in logs if head.generation != head.origin]
    floor = rules.next_generation(disks, witness_replies)
    mark = max(marks, default=None)
    # A seal past the mark may be that of a generation with other witnesses, unless it is the work
    # of an earlier restore here.
    planted = max((disk.head.origin for disk in disks if disk.head), default=0)
    vouched = (
        mark is not None
        and (several or mark.witnesses is not None)  # up to 0.3.0, one alone needed a single mark
        and not forgotten.is_behind(mark, saved)
        and mark.roster == peers.roster.digest
        and rules.vouch(peers.roster, heard)
        and all(said.sealed <= max(mark.generation, planted) for said in witness_replies)
    )
    return _Evidence(
        [*logs, *marks],
        mark if vouched else None,
        floor,
        rules.last_epoch(disks, witness_replies),
        max((disk.unsealed.knew for disk in disks if disk.unsealed), default=0),
        heard | others,
    )


def _plant(site: Site, folder: Folder, path: Path, seed: History, note: Unsealed) -> None:
    """The seed goes last, so a restore that is cut short leaves the old log in force."""

    def keep(name: str, blob: IO[bytes]) -> None:
        with files.replacing(folder.blobs / name) as file:
            shutil.copyfileobj(blob, file)

    folder.claim()
    files.make_folder(folder.blobs)
    backup.read(site, path, keep)
    folder.record_unsealed(note)
    folder.settle(seed.frames())
    folder.drop_damaged()
    folder.record_generation(seed.head.generation)
