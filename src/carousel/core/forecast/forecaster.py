"""The running campaigns' ends, worked out when somebody asks and kept for a while."""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import partial

from carousel.core.context import Context
from carousel.core.forecast import doubts, replay, requests
from carousel.core.forecast.measures import Measures
from carousel.core.forecast.scene import Scene
from carousel.core.interface import Job
from carousel.core.parts import Parts
from carousel.core.tasks.attempts import TaskQueue
from carousel.protocol.status import Limiter

# A forecast stands for this long for each unit of its effort, which takes about 15 µs. So
# forecasts cost the leader about a hundredth of its time, however often it is asked.
KEEP_S_PER_EFFORT = 1.5e-3
LEAST_KEPT_FRACTION = 1 / 10  # of that, although campaigns have come or gone


@dataclass(frozen=True, slots=True)
class _Made:
    at: float = 0
    until: float = 0
    basis: object = None
    asked: frozenset[int] = frozenset()  # the campaigns that were in it
    ends: dict[int, replay.End] = field(default_factory=dict)


class Forecaster:
    def __init__(self, context: Context, parts: Parts) -> None:
        self._context, self._of = context, parts
        self.measures = Measures(context, parts)
        self._made, self._making = _Made(), False

    def job(self, rest: Callable[[], None]) -> Job | None:
        """If a new forecast is due. Its `then` must be called, with None if the work has failed."""
        made = self._made
        too_soon = self._context.now < made.at + LEAST_KEPT_FRACTION * (made.until - made.at)
        return None if too_soon else self._job(rest)

    def _job(self, rest: Callable[[], None] = lambda: None) -> Job | None:
        of, course, now = self._of, self._of.admission.course, self._context.now
        if self._making or not (course and of.timing and of.buffer.room_bytes):
            return None
        queues = self._played(course.progress.column)
        timed = [(q.id, q.campaign.facts.priority, not q.times.done_bytes) for q in queues]
        basis, asked = (timed, of.drives), frozenset(queue.id for queue in queues)
        if not queues or (basis == self._made.basis and now < self._made.until):
            return None
        works, progress = {q.id: self.measures.work(q) for q in queues}, course.progress
        scene = Scene(
            progress=progress.detached(),
            survey=course.survey,
            works=works,
            timing=of.timing,
            drives=max(of.drives, 1),
            room_bytes=of.buffer.room_bytes,
            pools=of.slots,
            visits=self.measures.visits(),
            tape_factor=self.measures.tape_factor,
            fleet=self.measures.fleet(),
        )
        self._making = True
        return Job(partial(doubts.ends, scene, rest), partial(self._keep, now, basis, asked))

    def _played(self, planned: Collection[int]) -> list[TaskQueue]:
        """Those that run, or whose workers are away for now. The others wait for a person."""
        loads, queues = self._of.admission.outlook.loads, self._of.queues
        return [
            queue
            for number, queue in queues.running.items()
            if number in planned or not (number in queues.requests or queue.campaign.reads_tape)
            if (queue.open_tasks or queue.forming)
            and not (queue.campaign.facts.paused or queue.breaker.tripped)
            and (queue.slots or (queue.id in loads and loads[queue.id].usual_slots))
        ]

    def refresh(self) -> None:
        """On the spot, for a core that runs in virtual time."""
        if job := self._job():
            job.then(job.work())

    def covers(self, campaign: int) -> bool:
        return campaign in self._made.asked

    def end_at(self, campaign: int) -> float | None:
        if queue := self._of.queues.requests.get(campaign):
            wait_s = requests.wait_s(
                self._of, queue, self.measures.places(queue, queue.slots).tasks
            )
            return None if wait_s is None else self._context.now + wait_s
        end = self._made.ends.get(campaign)
        return max(self._made.at + end.after_s, self._context.now) if end else None

    def doubt(self, campaign: int) -> str:
        """Say why its end may come far later, if that is so."""
        if campaign in self._of.queues.requests:
            return doubts.about_requests(self._of)
        if not ((end := self._made.ends.get(campaign)) and end.doubt):
            return ""
        return end.doubt.words.format(self._context.catalog.campaigns[end.doubt.campaign].name)

    def limit(self, campaign: int) -> Limiter | None:
        """What will set its pace for most of the time."""
        end = self._made.ends.get(campaign)
        return end.limit if end else None

    def _keep(
        self, at: float, basis: object, asked: frozenset[int], ends: replay.Ends | None
    ) -> None:
        ends, self._making = ends or replay.Ends({}, 10_000), False
        until = at + KEEP_S_PER_EFFORT * ends.effort
        self._made = _Made(at, until, basis, asked, ends.by_campaign)
