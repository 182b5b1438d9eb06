"""What a coordinator keeps for consensus, under `consensus/` in its data folder. All of it blocks.

founder    left by `init`, until the cluster has been founded
generation the greatest that this coordinator has started a member of
seed       the whole log, as it stood when this coordinator last started or was restored
live/      what has been written since: etcd's data, or the local log's segments
damaged/   a seed and a live/ that could not be read to their end, until a member serves again
unsealed   left by a restore of which too few witnesses have heard
unheard-*  where the log ended when a single coordinator of 0.4.0 started without that witness,
           if the others could not vouch for the log
blobs/     bulk files
probe      written to time the disk
"""

import shutil
from collections.abc import Iterable
from pathlib import Path

import msgspec

from carousel.common import files
from carousel.config import Site
from carousel.consensus import checked, rolls
from carousel.consensus.frames import Base, Head
from carousel.consensus.history import Salvage, salvage
from carousel.consensus.rules import Disk, Unsealed
from carousel.errors import Corrupt


class Folder:
    def __init__(self, site: Site, name: str, data: Path) -> None:
        self.path = data / "consensus"
        self.seed = self.path / "seed"
        self.live = self.path / "live"
        self.blobs = self.path / "blobs"
        self.etcd_log = self.path / "etcd.log"
        self._damaged = self.path / "damaged"
        self._unsealed = self.path / "unsealed"
        self._founder = self.path / "founder"
        self._generation = self.path / "generation"
        self._owner = f"{name} of {site.cluster.id}"
        files.check_folder(self.path, "consensus", self._owner)

    def claim(self) -> None:
        """Do this before a write of the log. Earlier releases then refuse the folder."""
        files.claim_folder(self.path, "consensus", self._owner)

    @property
    def is_founder(self) -> bool:
        return self._founder.exists()

    def mark_founder(self) -> None:
        self.claim()
        files.write_atomic(self._founder, b"")

    def unmark_founder(self) -> None:
        self._founder.unlink(missing_ok=True)

    def generation(self) -> int:
        try:
            return int(self._generation.read_bytes())
        except FileNotFoundError:
            return 0
        except ValueError:
            raise Corrupt(f"{self._generation} does not hold a number") from None

    def record_generation(self, generation: int) -> None:
        files.write_atomic(self._generation, b"%d\n" % generation)

    def record_unsealed(self, note: Unsealed | None) -> None:
        if note:
            files.write_atomic(self._unsealed, msgspec.json.encode(note))
        else:
            self._unsealed.unlink(missing_ok=True)

    def unheard_since(self, witness: str, head: Head) -> Head | None:
        """Unless the log with this head has been restored since."""
        try:
            since = msgspec.json.decode(self._unheard(witness).read_bytes(), type=Head)
        except (FileNotFoundError, msgspec.DecodeError):
            return None
        return since if since.generation >= head.origin else None

    def record_heard(self, witness: str) -> None:
        self._unheard(witness).unlink(missing_ok=True)
        files.sync(self.path)

    def _unheard(self, witness: str) -> Path:
        return self.path / f"unheard-{witness}"

    def salvage(self) -> Salvage:
        """Only while nothing writes to the folder."""

        def read(name: str) -> bytes:
            return checked.read(self.blobs / name)

        def at_hand(base: Base) -> bool:
            try:
                names = rolls.unrolled(base.checkpoint.blobs, read)
            except checked.Damaged:
                return False
            return all((self.blobs / name).exists() for name in names)

        paths = {self.seed, *self.live.rglob("*"), *self._damaged.rglob("*")} - {*self._drafts()}
        return salvage((path for path in sorted(paths) if path.is_file()), at_hand)

    def describe(self, found: Salvage) -> Disk:
        history = found.history
        head = history.head if history else None
        unsealed = None
        if head and self._unsealed.exists():
            try:
                note = msgspec.json.decode(self._unsealed.read_bytes(), type=Unsealed)
            except msgspec.DecodeError as error:
                raise Corrupt(f"{self._unsealed} cannot be read: {error}") from None
            unsealed = note if note.generation == head.generation else None
        generation = self.generation()
        return Disk(
            head,
            history.base_sequence if history else 0,
            generation,
            self.is_founder,
            found.epoch,
            self._generation.stat().st_mtime if generation else 0,
            unsealed,
        )

    def set_aside(self) -> None:
        """What could not be read now may be read later, and may be the only copy."""
        if self._damaged.exists():
            return
        files.make_folder(self._damaged, 0o700)
        for path in (self.seed, self.live):
            if path.exists():
                path.rename(self._damaged / path.name)
        files.sync(self._damaged)

    def drop_damaged(self) -> None:
        shutil.rmtree(self._damaged, ignore_errors=True)

    def settle(self, frames: Iterable[bytes] | None) -> None:
        """Keep these as the seed, and clear the way for a new member or a new segment."""
        self.clear_drafts()
        if frames:
            with files.replacing(self.seed) as file:
                file.writelines(frames)
        if self.live.exists():
            shutil.rmtree(self.live)
        files.make_folder(self.live, 0o700)

    def clear_drafts(self) -> None:
        for draft in self._drafts():
            draft.unlink()

    def _drafts(self) -> list[Path]:
        """etcd too renames a file before it relies on it. Its spare is 64 MB of zeros."""
        paths = (*self.path.glob(".*.tmp"), *self.live.rglob("*.tmp"))
        return [path for path in paths if path.is_file()]
