"""When a task is started again after an attempt without a result, and on how lasting a worker."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice
from shlex import join

from carousel.common.backoff import Backoff
from carousel.common.units import count, duration
from carousel.core.catalog.suspicion import NONE
from carousel.core.context import Context
from carousel.core.tasks.attempts import Run, TaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.verdicts import MOST_HOSTS_ASKED
from carousel.core.tasks.workforce import Workforce
from carousel.protocol.alarms import Alarm

# From the start of a failed attempt to that of the next, the first pause is at least this
# share of the typical run time. So three retries span half a minute, or
# about a run time.
FIRST_PAUSE_RUN_FRACTION = 1 / 21
PAUSE_FACTOR = 4
MAX_PAUSE_FACTOR = 64  # times the first
FREE_SETBACKS = 2  # a restarting node or worker causes so many; the pauses grow only after them
ALARM_SETBACKS = 5
OUTLASTING_MARGIN = 1.05  # a worker must have this many times the longest run that was cut short
MAX_NAMED = 5
MAX_HOSTS_AVOIDED = 16


@dataclass(slots=True)
class Setbacks:
    """A task's attempts that gave no result and used no retry."""

    count: int = 0
    cause: str = ""
    hosts: tuple[str, ...] = ()  # of those attempts and of later failures, the latest first
    outlasted: int = 0  # workers that left while they ran it

    def note_host(self, run: Run) -> None:
        self.hosts = tuple(dict.fromkeys((run.worker.host.name, *self.hosts)))[:MAX_HOSTS_AVOIDED]


class Retries:
    def __init__(self, context: Context, queues: TaskQueues, workforce: Workforce) -> None:
        self._context, self._queues, self._workforce = context, queues, workforce
        self._setbacks: dict[int, dict[int, Setbacks]] = {}  # by campaign, then by task
        for campaign in context.catalog.unfinished.values():
            if campaign.facts.failures:
                queues.all[campaign.id].failed_before = True
            for task, its in context.catalog.site.suspicions.get(campaign.id, {}).items():
                if its.outlasted:
                    known = self._setbacks.setdefault(campaign.id, {})
                    known[task] = Setbacks(outlasted=its.outlasted)

    def outlasted(self, campaign: int, task: int) -> int:
        """Return how many workers have left while they ran this task."""
        return its.outlasted if (its := self._setbacks.get(campaign, {}).get(task)) else 0

    def refusers(self, campaign: int, task: int) -> tuple[str, ...]:
        """Return the hosts of a task's setbacks, once it has had too many to await them further."""
        its = self._setbacks.get(campaign, {}).get(task)
        return its.hosts if its and its.count >= ALARM_SETBACKS else ()

    def after_failure(self, run: Run, failures: int, seconds: float) -> None:
        """`failures` counts this one, which ran for `seconds`."""
        self._pause(run, self._pause_s(run.queue, failures - 1) - seconds, *self.shun(run))

    def shun(self, run: Run) -> tuple[str, ...]:
        """Note a failure. Return its host, and those of the task's setbacks, for it to keep off."""
        setbacks = self._setbacks.get(run.queue.id, {}).get(run.task) or Setbacks()
        setbacks.note_host(run)
        return setbacks.hosts

    def after_setback(self, run: Run, cause: str, *, for_input: bool = False) -> None:
        """An input could not be fetched, or the worker was at fault."""
        setbacks = self._of(run)
        setbacks.count, setbacks.cause = setbacks.count + 1, cause
        setbacks.note_host(run)
        if setbacks.count > FREE_SETBACKS:
            seconds = self._pause_s(run.queue, setbacks.count - FREE_SETBACKS - 1)
            until = self._context.now + seconds
            if self._queues.rest(run.queue, run.task, until, for_input=for_input):
                # Another setback would cost it at least this pause again.
                self._context.timers.set(until, self._seek_better, run, until, until + seconds)
        else:
            self._pause(run, 0, run.worker.host.name)

    def _seek_better(self, run: Run, paused_until: float, until: float) -> None:
        """End a pause. If the campaign never succeeded on that host, await a host where it has."""
        context, queue, task, hosts = self._context, run.queue, run.task, self._workforce.hosts
        if not (rest := queue.resting.get(task)) or rest.until != paused_until:
            return
        avoid, evidence = self._of(run).hosts, context.catalog.site.evidence_of(queue.id)
        proven = (hosts[it] for it in evidence.successes if it in hosts and it not in avoid)
        workers = self._workforce.able(queue, (it for host in proven for it in host.workers))
        is_doubted = run.worker.host.name not in evidence.successes and not queue.breaker.tripped
        if is_doubted and (better := list(islice(workers, MOST_HOSTS_ASKED))):
            rest.until = until
            self._workforce.reservations.reserve(queue, task, better, context.now)
            context.timers.set(until, _pause_over, context, self._queues, queue, task, *avoid)
        else:
            self._queues.wake(queue, task, *avoid)

    def after_outlasting(self, run: Run, seconds: float) -> int:
        """Keep the task for a worker with more time. Return how many it has outlasted."""
        queue, setbacks = run.queue, self._of(run)
        setbacks.outlasted += 1
        queue.least_s[run.task] = max(queue.least_s.get(run.task, 0), OUTLASTING_MARGIN * seconds)
        self._queues.rest(queue, run.task)
        return setbacks.outlasted

    def start_afresh(self, queue: TaskQueue) -> None:
        """The owner has mended something, so nothing is known of the tasks, and none waits."""
        self._setbacks.pop(queue.id, None)
        queue.least_s.clear()
        queue.failed_before = False
        for task in list(queue.resting):
            self._queues.wake(queue, task)

    def forget_closed(self) -> None:
        """Drop what is known of the tasks that are no longer open."""
        for campaign, tasks in list(self._setbacks.items()):
            queue = self._queues.all[campaign]
            for task in [t for t in tasks if _closed(queue, t)]:
                del tasks[task]
                queue.least_s.pop(task, None)
            if not tasks:
                del self._setbacks[campaign]

    def alarms(self) -> Iterator[Alarm]:
        for campaign, known in self._setbacks.items():
            queue = self._queues.all[campaign]
            tasks = {t: its for t, its in known.items() if not _closed(queue, t)}
            if alarm := self.outlasting_alarm(queue):
                yield alarm
            if stuck := [task for task, its in tasks.items() if its.count >= ALARM_SETBACKS]:
                name, last = queue.campaign.name, tasks[stuck[-1]]
                message = (
                    f"{name}: {_named(queue, stuck)} cannot be run, {last.count} times so far, "
                    f"through no fault of the command: {last.cause}"
                )
                yield Alarm("tasks_restarting", name, message, (f"carousel failures {name}",))

    def outlasting_alarm(self, queue: TaskQueue) -> Alarm | None:
        """That the last worker has left, once, says nothing about its tasks."""
        setbacks = self._setbacks.get(queue.id, {}).values()
        is_telling = queue.slots or any(its.outlasted > 1 for its in setbacks)
        return _outlasting_alarm(queue) if is_telling else None

    def _of(self, run: Run) -> Setbacks:
        return self._setbacks.setdefault(run.queue.id, {}).setdefault(run.task, Setbacks())

    def _pause_s(self, queue: TaskQueue, earlier: int) -> float:
        first_s = max(
            self._context.durations.first_retry_s,
            FIRST_PAUSE_RUN_FRACTION * (queue.times.typical_s or 0),
        )
        return _pauses(first_s).after(earlier)

    def _pause(self, run: Run, seconds: float, *avoid: str) -> None:
        queue, task, until = run.queue, run.task, self._context.now + seconds
        if self._queues.rest(queue, task, until):
            if seconds > 0:
                self._context.timers.set(
                    until, _pause_over, self._context, self._queues, queue, task, *avoid
                )
            else:
                _pause_over(self._context, self._queues, queue, task, *avoid)


def _pauses(first_s: float) -> Backoff:
    return Backoff(first_s, MAX_PAUSE_FACTOR * first_s, PAUSE_FACTOR)


def _pause_over(
    context: Context, queues: TaskQueues, queue: TaskQueue, task: int, *avoid: str
) -> None:
    if (rest := queue.resting.get(task)) and rest.until <= context.now:
        queues.wake(queue, task, *avoid)


def may_owe_pauses(context: Context, queue: TaskQueue) -> bool:
    longest_s = MAX_PAUSE_FACTOR * context.durations.first_retry_s
    return queue.failed_before and context.now < context.started_at + longest_s


def pauses_anew(context: Context, queues: TaskQueues, queue: TaskQueue, task: int) -> bool:
    """Have a task that last failed under an earlier leader wait, and say whether it does.

    Nothing tells how much of its pause was over, so it gets the shortest one again.
    """
    uncharged = context.catalog.site.suspicions.get(queue.id, {}).get(task, NONE).failures
    failures = queue.campaign.failures_at[task] + len(uncharged)
    if not 0 < failures <= queue.campaign.spec.retries or task in queue.tries:
        return False
    until = context.started_at + _pauses(context.durations.first_retry_s).after(failures - 1)
    if waits := context.now < until and queues.rest(queue, task, until):
        context.timers.set(until, _pause_over, context, queues, queue, task)
    return waits


def _outlasting_alarm(queue: TaskQueue) -> Alarm | None:
    tasks = [task for task in queue.outlasting if not queue.campaign.state_at[task]]
    if not (tasks and queue.outlasted):
        return None
    name, longest_s = queue.campaign.name, max(queue.least_s[task] for task in tasks)
    message = (
        f"{name}: {_named(queue, tasks)} had not finished after up to "
        f"{duration(longest_s / OUTLASTING_MARGIN)}, when the worker had to leave, and no worker "
        "has more time than that"
    )
    names = [str(queue.campaign.tasks.names[task]) for task in tasks[:MAX_NAMED]]
    commands = (
        f"carousel worker --pool {min(queue.pools)}",
        join(["carousel", "abandon", name, *names]),
    )
    return Alarm("tasks_outlast_workers", name, message, commands)


def _closed(queue: TaskQueue, task: int) -> bool:
    return bool(queue.campaign.state_at[task]) or not queue.live


def _named(queue: TaskQueue, tasks: list[int]) -> str:
    names = ", ".join(str(queue.campaign.tasks.names[task]) for task in tasks[:MAX_NAMED])
    more = f" and {count(len(tasks) - MAX_NAMED, 'other')}" * (len(tasks) > MAX_NAMED)
    return f"{'task' if len(tasks) == 1 else 'tasks'} {names}{more}"
