"""A rehearsal's folder, and what its worker processes are told of the scenario."""

import time
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from carousel.sim.scenario import Event, Pool

# A row for each task of a campaign, in a file that the worker processes map.
BEHAVIOUR = np.dtype([("seconds", "<f8"), ("fails", "<i4"), ("straggle", "<f8")])


@dataclass(frozen=True, slots=True)
class Folders:
    root: Path

    @property
    def cluster(self) -> Path:
        return self.root / "cluster"

    @property
    def journal(self) -> Path:
        return self.root / "journal"

    @property
    def script(self) -> Path:
        return self.root / "script.json"

    @property
    def origin(self) -> Path:
        return self.root / "origin.json"

    def behaviour(self, campaign: str) -> Path:
        return self.root / f"{campaign}.npy"


class Script(msgspec.Struct, frozen=True):
    time_scale: float
    processes: int
    pools: list[Pool]
    events: list[Event]
    cache_bytes: int


class Origin(msgspec.Struct, frozen=True):
    """The scenario's time zero on two clocks, both of which all processes of a machine share."""

    wall: float
    monotonic: float
    time_scale: float

    @classmethod
    def after(cls, seconds: float, time_scale: float) -> "Origin":
        return cls(time.time() + seconds, time.monotonic() + seconds, time_scale)

    def at(self, scenario_s: float) -> float:
        """On the monotonic clock."""
        return self.monotonic + scenario_s / self.time_scale

    def scenario_s(self, monotonic: float) -> float:
        return (monotonic - self.monotonic) * self.time_scale
