"""Making a backup the seed of one coordinator, from which the cluster then forms anew."""

import shutil
import time
from contextlib import suppress
from pathlib import Path
from typing import IO

import msgspec

from carousel import files
from carousel.config import Site
from carousel.consensus import backup, frames, rules
from carousel.consensus.folder import Folder
from carousel.consensus.frames import Head
from carousel.consensus.history import History
from carousel.consensus.interface import Restored
from carousel.consensus.peers import Peers, poll
from carousel.errors import Conflict, Corrupt
from carousel.waits import in_thread

# If witnesses cannot say how far epochs went, skip this many, and one more for each minute of the
# backup's age. The clock also tells two restores of one backup apart.
BLIND_SKIP = 1_000


class Report(msgspec.Struct):
    taken_at: float
    sequence: int  # the backup's last entry
    lost_entries: int  # that are known to have followed it
    exact: bool  # whether the witnesses vouch that no more did
    epoch: int  # of the first leader to come


async def restore(
    site: Site, name: str, data: Path, path: Path, *, dry_run: bool = False
) -> Report:
    site.coordinator(name)
    folder = Folder(site, name, data)
    with files.locked(folder.path):
        manifest, history = await in_thread(lambda: backup.read(site, path))
        async with Peers(site) as peers:
            heads, floor, exact = await _evidence(peers, folder)
            latest = max([history.head, *heads])
            age_minutes = max(0, int(time.time() - manifest.taken_at) // 60)
            skip = 0 if exact else BLIND_SKIP + age_minutes
            epoch = max(head.epoch for head in [history.head, *heads]) + skip
            lost_entries = max(0, latest.sequence - manifest.sequence)
            report = Report(manifest.taken_at, manifest.sequence, lost_entries, exact, epoch + 1)
            if dry_run:
                return report
            generation = max(floor, latest.generation) + 1 + skip
            link = frames.encode_link(
                history.head.digest, Restored(manifest.sequence + 1, epoch + 1)
            )
            digest = frames.digest_of(link)
            head = Head(generation, epoch, manifest.sequence + 1, digest, peers.roster.digest)
            seed = History(history.base, [*history.links, link], head)
            await in_thread(lambda: _plant(site, folder, path, seed))
            if site.cluster.consensus == "etcd":
                await peers.testimonies(seal=generation)
    return report


async def _evidence(peers: Peers, folder: Folder) -> tuple[list[Head], int, bool]:
    """The heads to be found anywhere, the last generation begun, and whether none is missing."""
    standings, _ = await poll(peers.roster.coordinators, peers.standing)
    if running := sorted(name for name, one in standings.items() if one.generation):
        raise Conflict(f"{', '.join(running)} must be stopped before a restore")
    disks = [one.disk for one in standings.values()]
    with suppress(Corrupt):
        disks.append(rules.Disk((await in_thread(folder.salvage)).greatest, 0, folder.generation()))
    heard = await peers.testimonies()
    heads = [*(disk.head for disk in disks), *(said.mark for said in heard.values())]
    floor = rules.next_generation(disks, heard.values())
    exact = peers.site.cluster.consensus == "etcd" and rules.vouch(peers.roster, heard)
    return [head for head in heads if head], floor, exact


def _plant(site: Site, folder: Folder, path: Path, seed: History) -> None:
    """The seed goes last, so a restore that is cut short leaves the old log in force."""

    def keep(name: str, blob: IO[bytes]) -> None:
        with files.replacing(folder.blobs / name) as file:
            shutil.copyfileobj(blob, file)

    files.make_folder(folder.blobs)
    backup.read(site, path, keep)
    folder.settle(seed)
    folder.record_generation(seed.head.generation)
