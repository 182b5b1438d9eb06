"""How to rehearse."""

from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal, get_args

import msgspec
from msgspec import Meta

from carousel.errors import BadInput

Kind = Literal[
    "kill", "pause", "restart", "wipe", "rollback", "resurrect", "kill-etcd", "pause-etcd",
    "blackout", "drive-dies", "bad-reads", "site-trouble", "undo",
]  # fmt: skip
Dialect = Literal["dcache", "eos", "storm"]


class Fault(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    percent: Annotated[float, Meta(ge=0, lt=100)]  # of the tasks, committed by then
    kind: Kind
    target: str  # a node, `farm0` and so on, or `leader`
    seconds: Annotated[float, Meta(ge=0, le=1e6)]  # on the wall clock, until it is undone

    @classmethod
    def parse(cls, text: str) -> "Fault":
        try:
            return msgspec.convert(text.split(":"), cls, strict=False)
        except msgspec.ValidationError:
            raise BadInput(
                f"{text!r} is not a fault such as 50:kill:leader:10, which is"
                f" PERCENT:KIND:TARGET:SECONDS. The kinds are {', '.join(get_args(Kind))}"
            ) from None


@dataclass(frozen=True, slots=True, kw_only=True)
class Options:
    time_scale: float
    trace: Path
    coordinators: int = 3
    storage_nodes: int = 3
    worker_processes: int | None = None  # none: enough for the scenario's rate of tasks
    file_bytes: int | None = None  # the mean size of a scaled file
    seed: int | None = None  # for faults at random
    faults: tuple[Fault, ...] = ()
    tape_api: Dialect | None = None
    hide_positions: bool = False  # the cluster is told no cartridge and no position
    keep: Path | None = None  # the cluster's folder and logs; none: kept only after a failure
    patience_s: float = 120  # for a run that makes no progress although nothing holds it up

    @property
    def faulty(self) -> bool:
        return self.seed is not None or bool(self.faults)
