"""What a forecast starts from. A thread may read it: only its files' states go on changing."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from carousel.core.forecast.lengths import Lengths, Tasks
from carousel.core.plan.demand import Floats, Ints
from carousel.core.plan.progress import Progress
from carousel.core.plan.survey import Survey
from carousel.protocol.tape import Timing


@dataclass(frozen=True, slots=True)
class Work:
    """One campaign's call on the workers."""

    priority: int
    pools: frozenset[str]
    slots: float  # tasks that can run at once; endless if no worker is known
    lengths: Lengths  # with a scale of 0 if nothing is known
    size: Floats  # of some of the tasks that have yet to start
    task_bytes: float  # that a task pins
    unready: float  # tasks that wait for inputs
    ready: float = 0  # that wait for a slot
    running: Tasks = field(default_factory=Tasks)
    width: float = 1  # slots that a task keeps others out of, by its cores or memory
    deadline_s: float = math.inf  # from now
    parent: int | None = None  # of a step: its unready tasks come as that campaign's are done
    reserve_bytes: float = 0  # of the buffer, which no other campaign may take
    is_untimed: bool = False  # its first tasks have begun, and most of them have yet to end

    @property
    def unstarted(self) -> int:
        return round(self.unready + self.ready)

    @property
    def run_s(self) -> float:
        """For which a task holds a slot, its failed attempts included."""
        return float(self.lengths.mean_s(self.size).mean())


@dataclass(frozen=True, slots=True)
class OpenVisit:
    cartridge: int
    campaign: int
    ordered: Ints  # files
    ahead: Ints  # the files that it would go on to read, in their order
    mounted: bool
    head: int | None = None  # from this position on, it would read a new campaign's files too


@dataclass(frozen=True, slots=True)
class Fleet:
    """The drives, library by library."""

    library: Ints  # by cartridge
    timings: Sequence[Timing]
    drives: Sequence[int]


@dataclass(frozen=True, slots=True)
class Scene:
    progress: Progress  # a replay uses it up
    survey: Survey
    works: Mapping[int, Work]  # by campaign. One that is left out is not read for
    timing: Timing
    drives: int
    room_bytes: int
    pools: Mapping[str, float]  # slots
    visits: Sequence[OpenVisit] = ()  # those in a drive first
    tape_factor: float = 1  # how many times longer than its timing says the library takes
    fleet: Fleet | None = None  # with several libraries; `timing` is then the average drive's
