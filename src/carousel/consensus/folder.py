"""What a coordinator keeps for consensus, under `consensus/` in its data folder. All of it blocks.

founder    left by `init`, until the cluster has been founded
generation the greatest that this coordinator has started a member of
seed       the whole log, as it stood when this coordinator last started or was restored
live/      what has been written since: etcd's data, or the local log's segments
blobs/     bulk files
probe      written to time the disk
"""

import shutil
from pathlib import Path

from carousel import files
from carousel.config import Site
from carousel.consensus.frames import FORMAT
from carousel.consensus.history import History, Salvage, salvage
from carousel.errors import Corrupt


class Folder:
    def __init__(self, site: Site, name: str, data: Path) -> None:
        self.path = data / "consensus"
        self.seed = self.path / "seed"
        self.live = self.path / "live"
        self.blobs = self.path / "blobs"
        self.etcd_log = self.path / "etcd.log"
        self._founder = self.path / "founder"
        self._generation = self.path / "generation"
        files.check_format(self.path, "consensus", FORMAT, f"{name} of {site.cluster.id}")

    @property
    def is_founder(self) -> bool:
        return self._founder.exists()

    def mark_founder(self) -> None:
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

    def salvage(self) -> Salvage:
        """Only while nothing writes to the folder."""
        paths = {self.seed, *self.live.rglob("*")} - {*self._drafts()}
        return salvage(path for path in sorted(paths) if path.is_file())

    def settle(self, history: History | None) -> None:
        """Keep this log as the seed, and clear the way for a new member or a new segment."""
        self.clear_drafts()
        if history:
            with files.replacing(self.seed) as file:
                file.writelines(history.frames())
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
