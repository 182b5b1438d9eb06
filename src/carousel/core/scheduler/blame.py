"""Whose fault a failed attempt was: the task's, the release's or the host's.

Only the first uses a retry, and it is not known at once. A failure is charged to its task when a
later attempt of its campaign has succeeded and its host is known to work. Until then the task is
tried again only as often as it could be if every such failure were charged.
"""

import math
from dataclasses import dataclass
from functools import partial

from carousel.core import records as r
from carousel.core.context import Context
from carousel.core.records import TaskState
from carousel.core.scheduler.breaker import Strike
from carousel.core.scheduler.lanes import Lane, Lanes
from carousel.core.scheduler.retries import Retries
from carousel.core.scheduler.workforce import FRESH_SHARE, NOT_STARTED, Host, Run, Workforce
from carousel.protocol.worker import Ended
from carousel.units import duration

BREAKER_TASKS = 8  # so many tasks failing in a row trip a campaign's breaker
BAR_TASKS = 4  # so many failing in a row on one host bar it from their campaign
MAX_DEATHS = 5  # of workers, while they ran one task
MAX_OUTLASTED = 5  # workers that left before one task had finished
SUSPECT_OUTLASTED = 3  # fewer may be chance, unless a worker's whole life was too short
QUICK_PROBES = 16  # the first probes follow each other without a pause
# Pauses between probes, and bars, start at one run time and double up to these many.
MAX_PROBE_RUNS = 4
MAX_BAR_RUNS = 64
# Or, for probes, to this share of the time that the campaign has been failing. Probes then thin
# out for ever, and a cure goes unnoticed for little of the time that was lost anyway.
PROBE_AGE_SHARE = 1 / 64
PATIENCE_RUNS = 4  # how long a host may take to show that it works
LEAST_PAUSE_SHARE = 1 / 15  # of the worker grace: stands in for the run time of a quick failure
OUTLASTED = "outlasted its worker"  # the cause that `carousel failures` shows


@dataclass(slots=True)
class Doubt:
    attempt: int
    host: Host
    at: float
    cause: str


class Blame:
    def __init__(self, context: Context, lanes: Lanes) -> None:
        self._context, self._lanes = context, lanes
        self.workforce = Workforce(context, lanes, self._ended, self._died)
        self.doubts: dict[int, dict[int, list[Doubt]]] = {}  # by campaign, then by task
        self._parked: dict[int, set[int]] = {}  # tasks that may have used their last retry
        self._deaths: dict[int, dict[int, int]] = {}  # of workers, by campaign and task
        self._failures: list[r.Failure] = []
        self._hopeless: list[tuple[Lane, int, str]] = []  # tasks to give up, and why
        self.retries = Retries(context, lanes)

    @property
    def unsettled(self) -> bool:
        """Whether `review` has something to come back to."""
        live = self._lanes.live.values()
        return bool(self.doubts) or any(lane.failing or lane.outlasting for lane in live)

    def advance(self) -> None:
        if self._failures:
            failures, self._failures = self._failures, []
            self._context.record(r.Failed(self._context.now, failures))
        while self._hopeless:
            lane, task, reason = self._hopeless.pop()
            self._give_up(lane, [task], reason)
        for lane in self._lanes.live.values():
            if lane.breaker.tripped and lane.breaker.won >= lane.breaker.trust_from:
                # If these were bad files, they must not trip the breaker again.
                failed = list(lane.breaker.failed)
                self._clear(lane)
                lane.suspect[failed] = True

    def review(self, *, tape_idle: bool) -> None:
        """Let probes go, and charge the failures about which there is no doubt any more."""
        now = self._context.now
        self.retries.forget_closed()
        for lane in self._lanes.live.values():
            breaker = lane.breaker
            if breaker.tripped and now >= breaker.probe_at:
                breaker.probes, breaker.probe_at = 1, now + breaker.pause_s
                most_s = max(
                    MAX_PROBE_RUNS * self._run_s(lane),
                    self._context.settings.worker_grace_s,
                    PROBE_AGE_SHARE * (now - breaker.tripped_at),
                )
                breaker.pause_s = min(2 * breaker.pause_s, most_s)
        for campaign in list(self.doubts):
            lane = self._lanes.all[campaign]
            # With nothing left to learn from, the tasks themselves are all there is to blame.
            idle = not lane.runs and lane.id not in self._lanes.waiting
            final = idle and (tape_idle or lane.open_tasks <= len(self._parked.get(campaign, ())))
            self._charge(lane, final=final)

    def reset(self, lane: Lane) -> None:
        """The owner has mended the campaign: it starts with a clean sheet."""
        self._clear(lane)
        self.retries.start_afresh(lane)

    def _clear(self, lane: Lane) -> None:
        self._forgive(lane, None)
        lane.breaker.failed = set()
        lane.breaker.set(tripped=False, next_attempt=self._context.next_id)
        for host in self.workforce.hosts.values():
            host.barred.pop(lane.id, None)
        self.workforce.changed, self._lanes.churn_bytes = True, math.inf

    def forget(self, lane: Lane, tasks: list[int] | None) -> int:
        """Some tasks are no longer open, or the campaign is no longer active. `tasks` may say
        which. Return how many of them were parked.
        """
        doubts, parked = self.doubts.get(lane.id, {}), self._parked.get(lane.id, set())
        deaths, before = self._deaths.get(lane.id, {}), len(parked)
        for task in [*doubts, *deaths] if tasks is None else tasks:
            if lane.campaign.state_at[task] or not lane.live:
                doubts.pop(task, None)
                deaths.pop(task, None)
                parked.discard(task)
        return before - len(parked)

    def _run_s(self, lane: Lane) -> float:
        least_s = LEAST_PAUSE_SHARE * self._context.settings.worker_grace_s
        return max(lane.times.typical_s or 0, least_s)

    def _ended(self, run: Run, ended: Ended) -> None:
        lane, host = run.lane, run.worker.host
        if not lane.campaign.can_win(run.task, run.attempt):
            return
        started = run.started != NOT_STARTED and ended.seconds > 0
        if ended.outcome == "returned" and started and not lane.campaign.state_at[run.task]:
            self._returned(run, ended)
            return
        if ended.outcome in ("cancelled", "returned"):
            self.workforce.run_again(run)
            return
        self._failures.append(
            r.Failure(
                lane.id, run.task, run.attempt, ended.revision, ended.seconds, host.name,
                ended.cause or ended.outcome, ended.log_tail,
            )
        )  # fmt: skip
        if lane.campaign.state_at[run.task]:  # a straggler that outlasted its task's retries
            return
        if ended.outcome == "failed":
            self._failed(run, ended)
            return
        if ended.outcome == "worker":
            self._strike_host(run, first=True)
        self.retries.after_setback(run, ended.cause or ended.outcome)

    def _returned(self, run: Run, ended: Ended) -> None:
        lane, worker, seconds = run.lane, run.worker, ended.seconds
        if not worker.leaving:
            self.retries.after_setback(run, ended.cause or "it was handed back")
            return
        if lane.times.samples and seconds < (lane.times.typical_s or 0):
            self.workforce.run_again(run)  # most tasks would have been cut short too
            return
        outlasted = self.retries.after_outlasting(run, seconds)
        whole_life = seconds >= FRESH_SHARE * (worker.deadline - worker.joined_at)
        if whole_life or outlasted >= SUSPECT_OUTLASTED:
            names = (lane.id, run.task, run.attempt, ended.revision)
            self._failures.append(r.Failure(*names, seconds, worker.host.name, OUTLASTED, ""))
            if not lane.times.samples:
                self._strike(run, seconds)
        if outlasted >= MAX_OUTLASTED:
            reason = f"{outlasted} workers left before it finished, the last after "
            self._hopeless.append((lane, run.task, reason + duration(seconds)))

    def _strike(self, run: Run, seconds: float) -> bool:
        """Count the attempt against the release. Say whether that has tripped the breaker."""
        lane, breaker = run.lane, run.lane.breaker
        if breaker.tripped or lane.suspect_at[run.task]:
            return False
        lane.suspect_at[run.task] = True
        breaker.strike(Strike(run.attempt, run.serial, run.worker.host.name, True))
        if breaker.convicts(lane.assigned, BREAKER_TASKS, min(lane.hosts, 2)):
            self._trip(lane, seconds)
        return breaker.tripped

    def _failed(self, run: Run, ended: Ended) -> None:
        lane, task, host, breaker = run.lane, run.task, run.worker.host, run.lane.breaker
        current = ended.revision == lane.campaign.revision
        if breaker.tripped and current:
            breaker.failed.add(task)
            if run.attempt >= breaker.trust_from and breaker.quick_probes:
                breaker.probes, breaker.quick_probes = 1, breaker.quick_probes - 1
        if breaker.tripped or run.attempt < breaker.trust_from or not current:
            self.workforce.run_again(run, first=not breaker.tripped)
            return
        doubts = self.doubts.setdefault(lane.id, {}).setdefault(task, [])
        first = not lane.suspect_at[task]
        doubts.append(Doubt(run.attempt, host, self._context.now, ended.cause))
        if not self._strike(run, ended.seconds):
            self._strike_host(run, first=first)
        failures = len(self.doubts.get(lane.id, {}).get(task, ())) + lane.failures_at[task]
        if not failures or breaker.tripped:
            self.workforce.run_again(run, host.name)
        elif failures <= lane.campaign.spec.retries:
            self.retries.after_failure(run, failures, ended.seconds)
        elif not lane.queued_at[task]:
            lane.queued_at[task] = True
            self._parked.setdefault(lane.id, set()).add(task)

    def _trip(self, lane: Lane, seconds: float) -> None:
        breaker, failed = lane.breaker, set(self.doubts.get(lane.id, ()))
        self._clear(lane)
        breaker.failed, breaker.quick_probes = failed, QUICK_PROBES
        breaker.set(tripped=True, next_attempt=self._context.next_id)
        breaker.pause_s = max(self._run_s(lane), seconds)
        breaker.probe_at = breaker.tripped_at = self._context.now
        self.workforce.cancel_waiting(lane)

    def _strike_host(self, run: Run, *, first: bool) -> None:
        lane, host, context = run.lane, run.worker.host, self._context
        breaker = host.breaker
        if breaker.tripped and breaker.won >= breaker.trust_from:
            breaker.set(tripped=False, next_attempt=0)
        breaker.strike(Strike(run.attempt, run.host_serial, host.name, first))
        if lane.id in host.barred:
            self._forgive(lane, host)
        elif lane.hosts > 1 and (breaker.tripped or breaker.convicts(host.assigned, BAR_TASKS, 1)):
            run_s = self._run_s(lane)
            if not breaker.tripped:
                host.bars.clear()
            runs = min(2 * host.bars.get(lane.id, PATIENCE_RUNS / 2), MAX_BAR_RUNS)
            breaker.set(tripped=True, next_attempt=context.next_id)
            host.bars[lane.id], host.barred[lane.id] = runs, (until := context.now + runs * run_s)
            context.at(context.now + PATIENCE_RUNS * run_s, partial(self._unbar, lane, host, until))
            lane.hosts -= 1
            self.workforce.changed = True
            self._forgive(lane, host)

    def _unbar(self, lane: Lane, host: Host, until: float) -> None:
        """A long bar ends early once no other worker is left to take the campaign's tasks."""
        context = self._context
        if host.barred.get(lane.id) != until:
            return
        if context.now < until and lane.open_tasks and lane.live and self.workforce.serves(lane):
            again_at = min(context.now + self._run_s(lane), until)
            context.at(again_at, partial(self._unbar, lane, host, until))
        else:
            del host.barred[lane.id]
            self.workforce.changed = True

    def _died(self, run: Run) -> None:
        counts = self._deaths.setdefault(run.lane.id, {})
        deaths = counts[run.task] = counts.get(run.task, 0) + 1
        if deaths >= MAX_DEATHS:
            reason = f"{MAX_DEATHS} workers died while they ran it"
            self._hopeless.append((run.lane, run.task, reason))
        elif deaths == 1:
            self.workforce.run_again(run)
        else:  # tasks that keep dying together are parted, so that only the culprit goes on dying
            context = self._context
            pause_s = self._run_s(run.lane) * deaths * (1 + run.serial % BREAKER_TASKS) / 2
            context.at(context.now + pause_s, partial(self.workforce.run_again, run))

    def _forgive(self, lane: Lane, host: Host | None) -> None:
        """Drop the doubts about failures on one host, or on all."""
        doubts = self.doubts.get(lane.id, {})
        for task in list(doubts):
            left = [doubt for doubt in doubts[task] if host not in (None, doubt.host)]
            if len(left) < len(doubts[task]):
                doubts[task] = left
                self._unpark(lane, task)
            if not left:
                del doubts[task]
                lane.suspect_at[task] = host is not None or lane.failures_at[task] > 0

    def _unpark(self, lane: Lane, task: int) -> None:
        if task in self._parked.get(lane.id, ()):
            self._parked[lane.id].remove(task)
            lane.queued_at[task] = False
            if task not in lane.runs:
                self._lanes.requeue(lane, task)

    def _charge(self, lane: Lane, *, final: bool) -> None:
        doubts, campaign, now = self.doubts[lane.id], lane.campaign, self._context.now
        overdue = now - PATIENCE_RUNS * self._run_s(lane)
        charged: list[int] = []
        causes: dict[int, str] = {}
        for task, its in list(doubts.items()):
            spread = len({doubt.host for doubt in its}) > 1
            left = [
                doubt
                for doubt in its
                if not final
                and not (
                    doubt.attempt < lane.breaker.won
                    and (spread or doubt.attempt < doubt.host.breaker.won or doubt.at < overdue)
                )
            ]
            if campaign.state_at[task]:
                left = []
                self._parked.get(lane.id, set()).discard(task)
            elif len(left) < len(its):
                charged += [task] * (len(its) - len(left))
                causes[task] = its[-1].cause
            doubts[task] = left
            if not left:
                del doubts[task]
        if not doubts:
            del self.doubts[lane.id]
        if charged:
            self._context.record(r.Blamed(now, lane.id, r.pack(charged)))
        spent = [task for task in causes if lane.failures_at[task] > campaign.spec.retries]
        if spent:
            self._give_up(lane, spent, f"out of retries: {causes[spent[-1]]}")

    def _give_up(self, lane: Lane, tasks: list[int], reason: str) -> None:
        tasks = [task for task in tasks if not lane.campaign.state_at[task]]
        if tasks and lane.live:
            defer = lane.campaign.spec.out_of_retries == "defer"
            self._context.set_tasks(
                lane.id, tasks, TaskState.DEFERRED if defer else TaskState.HELD, reason
            )
