"""Lets a result commit only if no process failed in it more often than is usual for its revision.

Set-up code fails in the same way in every task. A bad input or a bad machine does not. So the usual
list is what all of the revision's results have had. It is in force from three tasks on two hosts.
It can only get shorter, also from one revision to the next, since that may run only the bad inputs.

Until the list is in force, a result with a failed process waits on its worker and holds no slot.
The wait ends early if no further task or host can be had, but two attempts must always agree.
See journal/cut-outputs.md.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import islice

import numpy as np
from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.suspicion import Evidence
from carousel.core.catalog.usual import SAMPLE_ATTEMPTS, SAMPLE_HOSTS, Usual
from carousel.core.context import Context
from carousel.core.peers.presence import UP
from carousel.core.tasks.attempts import NOT_STARTED, Host, Run, TaskQueue, Worker
from carousel.core.tasks.dispatch import Dispatcher
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.workforce import Workforce
from carousel.protocol import excuses
from carousel.protocol.worker import SAMPLE_TASKS, Ended, Result, Verdicts

MAX_PLACED = 3  # attempts that other hosts may start and end with no sample
MAX_COMPARED = 64  # workers, for one of those
MAX_WAITING = 64  # results that await a second host, before the first gets no more tasks
PAUSE_FRACTION = 1 / 16  # of the time since the last sample: the pause between two looks


@dataclass(eq=False, slots=True)
class _Wait:
    """The results of one revision that wait for its list."""

    queue: TaskQueue
    revision: int
    sampled_at: float  # when the list last changed
    busy_at: float  # when a further task last seemed to be on its way
    runs: dict[Run, None] = field(default_factory=dict)
    host_due_at: float = math.inf  # by then a second host must have started an attempt
    placed: list[Run] = field(default_factory=list)  # the attempts given to other hosts
    has_repeated: bool = False  # a result was given up, so that a second host can run its task
    wants_slot: bool = False  # the next that is free on a second host
    barred: Host | None = None  # the first host, while it gets none of the campaign's tasks


class UsualFailures:
    def __init__(
        self,
        context: Context,
        parts: tuple[TaskQueues, Workforce, Dispatcher],
        awaits_workers: Callable[[], bool],
        gets_files: Callable[[TaskQueue], bool],
    ) -> None:
        """`gets_files` says whether tape is at work, or a campaign has room for more files."""
        self._context, self._awaits_workers, self._gets_files = context, awaits_workers, gets_files
        self._queues, self._workforce, self._dispatcher = parts
        self._workforce.screen = self._screen
        self._waits: dict[tuple[int, int], _Wait] = {}  # by campaign and revision
        self._has_shortened = False  # a list that was in force, during this screen

    def _screen(self, worker: Worker, results: list[Result]) -> list[Result]:
        """Return the results that do not wait. The unusual ones among them can no longer win."""
        passed = [
            replace(it, log_tail="") if it.log_tail else it  # it stays out of the log of commits
            for it in results
            if it.handled is None or not self._must_wait(worker, it)
        ]
        if self._has_shortened:  # results that passed the longer list must not commit after it
            self._has_shortened = False
            for sender, its in [*self._workforce.offered(), (worker, passed)]:
                for result in [it for it in its if it.handled]:
                    self._must_wait(sender, result)
        return passed

    def _must_wait(self, worker: Worker, result: Result) -> bool:
        campaign, counts = self._context.catalog.campaigns[result.campaign], result.handled or {}
        usual = campaign.facts.usual.get(result.revision)
        if (usual and not (usual.counts or counts)) or not _can_win(campaign, result):
            return False
        counts = excuses.without(counts, campaign.spec.may_fail)
        if not usual and (usual := _list_of(campaign, result.revision)):
            self._record(campaign, result.revision, usual)
        if result.is_sample:
            usual = self._sample(campaign, result, counts, worker.host.name)
        excess = usual.excess(counts) if usual else {}
        if not counts or (usual and usual.in_force and not excess):
            return False
        if (run := worker.runs.get(result.attempt)) and not excess:
            self._wait(run, result.revision)
            return True
        if new := sorted(excess.keys() - self._refused(campaign, result.task, excess)):
            files = _files_of(campaign, result.task)
            self._context.record(r.FailuresRefused(self._context.now, files, new))
        if run and usual:
            self._workforce.end(run, _failure(campaign, result, excess, usual))
        self._void(campaign, result.task, result.attempt)
        return False

    def _sample(
        self, campaign: Campaign, result: Result, counts: dict[str, int], host: str
    ) -> Usual:
        """Lower the revision's list, for each member of the family that has run that revision."""
        revision, sample = result.revision, (result.task, host, result.attempt)
        before = campaign.facts.usual.get(revision) or Usual(counts)
        # A new campaign may have only the inputs that another could not finish.
        refused = () if before.in_force else self._refused(campaign, result.task, counts)
        usual = before.with_sample({x: n for x, n in counts.items() if x not in refused}, *sample)
        self._record(campaign, revision, usual)
        for member in campaign.family if usual.counts != before.counts else ():
            if (its := member.facts.usual.get(revision)) and its.in_force:
                self._has_shortened = True
                self._record(member, revision, its.with_sample(counts, *sample))
        return usual

    def _refused(self, campaign: Campaign, task: int, failures: Iterable[str]) -> set[str]:
        """Return the failures for which a task that read one of this task's files was refused."""
        known = self._context.catalog.site.refused_failures
        return {
            name
            for name in failures
            if name in known and not known[name].keys().isdisjoint(_files_of(campaign, task))
        }

    def _record(self, campaign: Campaign, revision: int, usual: Usual) -> None:
        context = self._context
        if usual != campaign.facts.usual.get(revision):
            context.record(r.UsualChanged(context.now, campaign.id, revision, usual))
            if wait := self._waits.get((campaign.id, revision)):
                wait.sampled_at = wait.busy_at = context.now
                context.timers.set(context.now, self._look, wait)

    def _void(self, campaign: Campaign, task: int, attempt: int) -> None:
        """Have the attempt's result refused, and its output collected."""
        if campaign.can_win(task, attempt):
            now = self._context.now
            self._context.record(r.AttemptsVoided(now, campaign.id, r.pack([task]), [attempt + 1]))

    def _wait(self, run: Run, revision: int) -> None:
        context, key = self._context, (run.queue.id, revision)
        if not (wait := self._waits.get(key)):
            wait = self._waits[key] = _Wait(run.queue, revision, context.now, context.now)
        if len(wait.runs) in (0, MAX_WAITING - 1):
            context.timers.set(context.now, self._look, wait)
        wait.runs[run] = None
        self._workforce.put_off(run)
        context.send(run.worker.last_peer, Verdicts(waiting=[run.attempt]))

    def _release(self, wait: _Wait, runs: list[Run]) -> None:
        """Have the workers offer these again. One that has lost its link does so unasked."""
        for run in runs:
            del wait.runs[run]
            if run.worker.peer is not None:
                self._context.send(run.worker.peer, Verdicts(stale=[run.attempt]))

    def _run_again(self, wait: _Wait, runs: list[Run]) -> None:
        for run in runs:
            self._workforce.lose(run)
            self._void(wait.queue.campaign, run.task, run.attempt)
        self._release(wait, runs)

    def _look(self, wait: _Wait) -> None:
        context, queue, campaign = self._context, wait.queue, wait.queue.campaign
        usual = campaign.facts.usual.get(wait.revision) or Usual({})
        wait.runs = {run: None for run in wait.runs if run.worker.runs.get(run.attempt) is run}
        is_excused = usual.counts and not excuses.without(usual.counts, campaign.spec.may_fail)
        is_over = usual.in_force or is_excused
        self._release(wait, [run for run in wait.runs if is_over or not _can_win(campaign, run)])
        if wait.wants_slot:  # `_awaits_host` says so anew, if that still holds
            wait.wants_slot, queue.on_second_host = False, None
        if context.now >= wait.host_due_at or usual.in_force:
            unstarted = [run for run in wait.placed if run.started == NOT_STARTED]
            self._workforce.cancel(unstarted, only_waiting=True)
            wait.placed.clear()
        if usual.in_force or not (wait.runs or (queue.live and queue.at_work)):
            del self._waits[queue.id, wait.revision]
            context.timers.cancel(self._look, wait)
            self._bar_first_host(wait, usual)
            return
        least_s, most_s = context.durations.usual_look_s, context.durations.stall_s
        pause_s = min(max(PAUSE_FRACTION * (context.now - wait.sampled_at), least_s), most_s)
        context.timers.set(context.now + pause_s, self._look, wait)
        if wait.runs and not self._awaits_workers():
            self._seek_samples(wait, usual)
        elif (wait.has_repeated or wait.placed) and wait.revision == campaign.revision:
            self._awaits_host(wait, usual, self._pending(wait), may_repeat=False)
        self._bar_first_host(wait, usual)

    def _bar_first_host(self, wait: _Wait, usual: Usual) -> None:
        """Bar it while a task is kept for a second host, or while it has too many results."""
        campaign = wait.queue.id
        if wait.wants_slot or _is_full(wait, usual):
            host = self._workforce.hosts.get(usual.hosts[0])
            if host and campaign not in host.barred:
                wait.barred, host.barred[campaign] = host, math.inf
                self._workforce.recount()
        elif wait.barred:
            if wait.barred.barred.get(campaign) == math.inf:
                del wait.barred.barred[campaign]
                self._workforce.recount()
            wait.barred = None
        if wait.wants_slot:
            wait.queue.on_second_host = partial(self._got_slot, wait, usual)

    def _got_slot(self, wait: _Wait, usual: Usual, run: Run) -> None:
        run.is_placed, wait.wants_slot, wait.queue.on_second_host = True, False, None
        wait.placed.append(run)
        self._bar_first_host(wait, usual)

    def _seek_samples(self, wait: _Wait, usual: Usual) -> None:
        """Wait for further samples, ask for one, or put the list in force with those it has."""
        queue, context = wait.queue, self._context
        if wait.revision != queue.campaign.revision:  # no further attempt will run it
            self._run_again(wait, list(wait.runs))
            return
        pending = self._pending(wait)
        awaits_tasks = len(usual.tasks) < SAMPLE_TASKS and (bool(pending) or self._has_more(wait))
        if not awaits_tasks and wait.host_due_at == math.inf:
            wait.host_due_at = context.now + context.durations.second_host_s
        if self._awaits_host(wait, usual, pending, may_repeat=not awaits_tasks) or awaits_tasks:
            if not pending:  # a worker that drains would otherwise stay for these alone
                self._run_again(wait, [run for run in wait.runs if run.worker.leaving])
        elif len(usual.attempts) < SAMPLE_ATTEMPTS:
            self._run_again(wait, [next(iter(wait.runs))])
        else:
            self._record(queue.campaign, wait.revision, replace(usual, in_force=True))

    def _pending(self, wait: _Wait) -> list[Run]:
        """Return the campaign's attempts that may yet give a sample. Hung ones are left out."""
        now, durations = self._context.now, self._context.durations
        began_after = now - wait.queue.patience_s(durations)
        began_before = wait.sampled_at + durations.further_task_s
        return [
            run
            for runs in wait.queue.runs.values()
            for run in runs
            if run.in_slot
            and run.short_of_room_since == math.inf
            and run.worker.presence.state is UP
            if began_after < (now if run.started == NOT_STARTED else run.started) < began_before
        ]

    def _has_more(self, wait: _Wait) -> bool:
        """Say whether a further task is worth waiting for. It may need a waiting result's room."""
        queue, now, durations = wait.queue, self._context.now, self._context.durations
        if queue.open_tasks <= len(wait.runs) + len(queue.parked) and not queue.forming:
            return False
        may_start = queue.slots and (self._dispatcher.gate.startable(queue) or queue.resting)
        if may_start or queue.campaign.facts.paused or self._is_fed(queue):
            wait.busy_at = now
        due_at = min(wait.busy_at + durations.stall_s, wait.sampled_at + durations.further_task_s)
        return now < due_at

    def _is_fed(self, queue: TaskQueue) -> bool:
        """Say whether inputs are on their way to it: from tape, or from the campaigns above it."""
        step = queue.campaign.step
        above = [self._queues.all[it.id] for it in step.parent.family] if step else []
        if (
            queue.live
            and queue.campaign.reads_tape
            and queue.open_tasks
            and self._gets_files(queue)
        ):
            return True
        return any(it.runs or self._is_fed(it) for it in above)

    def _awaits_host(
        self, wait: _Wait, usual: Usual, pending: list[Run], *, may_repeat: bool
    ) -> bool:
        """Say whether a second host will give a sample, and give one a task if none has any.

        With no ready task, that is a waiting one if `may_repeat`.
        """
        queue, is_late = wait.queue, self._context.now >= wait.host_due_at
        if len(usual.hosts) >= SAMPLE_HOSTS:
            return False
        elsewhere = [run for run in pending if run.worker.host.name not in usual.hosts]
        if any(run.started != NOT_STARTED for run in elsewhere):
            return True
        if is_late or sum(run.started != NOT_STARTED for run in wait.placed) >= MAX_PLACED:
            return False
        if not (elsewhere or queue.ready_tasks() or may_repeat):
            return True
        suited = (it for it in self._workforce.suited(queue) if it.host.name not in usual.hosts)
        others = list(islice(suited, MAX_COMPARED))
        able = [w for w in others if w.usable and w.load <= w.most and w.has(queue.needs, w.taken)]
        has_free_slot = any(it.load < it.slots for it in able)
        if elsewhere:
            is_queued = all(run.worker.load > run.worker.slots for run in elsewhere)
            if is_queued and has_free_slot:  # that would start it sooner
                self._workforce.cancel(elsewhere, only_waiting=True)
            return True
        if others and self._dispatcher.may_place(queue):
            if not queue.ready_tasks():
                self._run_again(wait, [next(iter(wait.runs))])
                wait.has_repeated = True
            if has_free_slot:
                evidence = self._context.catalog.site.evidence_of(queue.id)
                run = self._dispatcher.place_on(queue, min(able, key=partial(_rank, evidence)))
                wait.placed += [run] if run else []
            else:
                wait.wants_slot = bool(usual.hosts) and (wait.has_repeated or _is_full(wait, usual))
        return bool(others) or self._workforce.may_lack_workers_of(queue)


def _is_full(wait: _Wait, usual: Usual) -> bool:
    """Say whether only a second host is lacking, and the first should run no more meanwhile.

    A worker that keeps too many results starts no task at all, of any campaign.
    """
    return len(wait.runs) >= MAX_WAITING and len(usual.tasks) == SAMPLE_TASKS


def _rank(evidence: Evidence, worker: Worker) -> tuple[bool, float]:
    """Rank a worker by whether its host has failed, and then by how soon it has a free slot."""
    return bool(evidence.losses(worker.host.name)), (worker.load + 1) / worker.slots


def _can_win(campaign: Campaign, attempt: Result | Run) -> bool:
    return campaign.can_win(attempt.task, attempt.attempt)


def _files_of(campaign: Campaign, task: int) -> list[int]:
    """Return the task's files on tape. A step's task has the first file that it stems from."""
    versions = campaign.root.versions
    files = [*campaign.inputs(task)] if campaign.reads_tape else []
    return files or versions.first_files(versions.keys(campaign, np.array([task]))).tolist()


def _list_of(campaign: Campaign, revision: int) -> Usual | None:
    """Return the campaign's own list, or else its family's latest. A list that another revision has
    learned needs new samples before it is in force.
    """
    if usual := campaign.facts.usual.get(revision):
        return usual
    lists = [it for member in campaign.family for it in member.facts.usual.items()]
    if not (lists := [it for it in lists if it[0] <= revision]):
        return None
    number, latest = max(lists, key=lambda it: (it[0], it[1].in_force))
    return Usual(latest.counts, not latest.counts or (number == revision and latest.in_force))


def _failure(campaign: Campaign, result: Result, excess: dict[str, int], usual: Usual) -> Ended:
    lines = [
        f"{name} happened {n} time{'s' * (n > 1)} in this attempt, and the revision's usual count "
        f"is {usual.counts.get(name, 0)}"
        for name, n in list(excess.items())[: excuses.NAMED_AT_MOST]
    ]
    advice = excuses.advice(campaign.name, campaign.spec.may_fail, excess)
    tail = "\n".join([result.log_tail, *lines, advice]).lstrip("\n")
    names = result.attempt, result.campaign, result.task, result.revision
    return Ended(*names, result.seconds, "failed", f"unusual failure {next(iter(excess))}", tail)
