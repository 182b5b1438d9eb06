"""The contract between the core and whatever runs it: a coordinator, or the simulator."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

from numpy.typing import NDArray

from carousel.core.catalog.records import Record
from carousel.core.durations import Durations
from carousel.core.portions import Portions
from carousel.core.sweep_limits import SweepLimits
from carousel.errors import CarouselError
from carousel.protocol.base import Message
from carousel.protocol.commands import Outcome
from carousel.protocol.tape import MAIN, TAPE
from carousel.protocol.worker import OutputFile, Result, Tree

Peer = int  # one connection; a node that reconnects is a new peer, and opens with its hello
News = list[tuple[Peer, list[Message] | None]]  # None: the connection has closed


@dataclass(frozen=True, slots=True)
class Settings:
    cap_bytes: int
    pools: tuple[str, ...]
    # The most that each configured node will stage, so that the first to come gets only its share.
    storage_nodes: Mapping[str, int]
    durations: Durations = field(default_factory=Durations)
    portions: Portions = field(default_factory=Portions)
    sweep_places: SweepLimits = field(default_factory=SweepLimits)
    seed: int = 0
    # The library of each tape service. The first of a library's is on duty to begin with.
    tape_services: Mapping[str, str] = field(default_factory=lambda: {TAPE: MAIN})
    earlier_workers: int = 0  # that the last leader had just before it ended, if that is known


@dataclass(slots=True)
class Job:
    """Slow, pure work to run beside the event loop. Hand its result to `Engine.job_done`."""

    work: Callable[[], Any]
    then: Callable[[Any], None]
    is_review: bool = False  # its result may be a refusal, so its failure can be one too


@dataclass(slots=True)
class Commit:
    """What the ledger knows of a committed output, and the catalog does not."""

    campaign: int
    task: int
    attempt: int
    revision: int
    files: list[OutputFile]  # each with its checksum
    sha256: bytes = b""  # of the whole output
    at: float = 0  # when it committed
    seconds: float = 0  # that its attempt ran
    tree: Tree = field(default_factory=Tree)

    @property
    def weight(self) -> int:
        """Count the names that it lists."""
        return len(self.files) + len(self.tree.empty_folders)

    @classmethod
    def of(cls, result: Result, at: float = 0) -> "Commit":
        files = [OutputFile(f.name, f.size, f.sha256 or result.sha256) for f in result.files]
        key = result.campaign, result.task, result.attempt
        tree = Tree.decoded(result.tree)
        return cls(*key, result.revision, files, result.sha256, at, result.seconds, tree)


@dataclass(slots=True)
class Lookup:
    """Read these tasks' commits from the ledger. Hand them, or the reason why it cannot be read,
    to `Engine.job_done`.
    """

    campaign: int
    tasks: NDArray[Any]  # ascending
    then: Callable[[list[Commit] | str], None]
    most_files: int | None = None  # once the commits have so many, leave the other tasks out


@dataclass(slots=True)
class Ready:
    """One batch of instructions."""

    # Applied to the catalog already. If they cannot be appended, the core must be thrown away.
    records: list[Record] = field(default_factory=list)
    # Harmless even from a deposed leader, so they may go at once.
    eager: list[tuple[Peer, Message]] = field(default_factory=list)
    # These two wait until this batch's records, and all earlier ones, are durable. Order is kept.
    sends: list[tuple[Peer, Message]] = field(default_factory=list)
    replies: list[tuple[int, Outcome | CarouselError]] = field(default_factory=list)
    # These wait likewise, since the ledger has only durable commits.
    lookups: list[Lookup] = field(default_factory=list)
    # Connections to close.
    drops: list[Peer] = field(default_factory=list)
    jobs: list[Job] = field(default_factory=list)
    # Call `Engine.step` again by then, even if nothing happens.
    wake_at: float = float("inf")
