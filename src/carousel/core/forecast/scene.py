"""What a forecast starts from. It shares nothing that changes, so a thread may read it."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from carousel.core.plan.demand import Floats, Ints
from carousel.core.plan.progress import Progress
from carousel.core.plan.survey import Survey
from carousel.protocol.tape import Timing


@dataclass(frozen=True, slots=True)
class Work:
    """One campaign's call on the workers. Amounts of work are in seconds of one task."""

    priority: int
    pools: frozenset[str]
    slots: float  # tasks that can run at once; endless if no worker is known
    run_s: float  # 0 if unknown
    task_bytes: float  # that a task pins
    unstarted: int  # tasks
    unready_s: float  # of the tasks that wait for inputs
    seconds: Floats  # some run times, for how long the slowest of the last tasks takes
    ready_s: float = 0  # of the others, less what the running ones have done
    running_s: float = 0  # until the last of those that run now ends
    width: float = 1  # slots that a task keeps others out of, by its cores or memory
    deadline_s: float = math.inf  # from now
    parent: int | None = None  # of a step: its unready work comes as that campaign's is done


@dataclass(frozen=True, slots=True)
class OpenVisit:
    cartridge: int
    campaign: int
    ordered: Ints  # files
    ahead: Ints  # the files that it would go on to read, in their order
    mounted: bool
    narrow: bool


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
