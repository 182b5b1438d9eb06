"""Whose fault a failed attempt was: the task's, the release's or the host's.

Only the first uses a retry, and it is not known at once. This module records the evidence, and
carries out what `verdicts.py` concludes from it. Until a task's failures are judged, the task is
tried only as often as it could be if all were charged. Then it is parked.

After a run of bad files there may be no later success. So a task that failed both before and after
the success of a probe read (see recall/steering/probe_reads.py) is judged without one.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from itertools import islice

import numpy as np
from msgspec.structs import replace

from carousel.common.backoff import Backoff
from carousel.common.units import duration
from carousel.core.buffer.moves import Mover
from carousel.core.catalog import records as r
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.suspicion import (
    MOST_LOSSES,
    NONE,
    BreakerTrip,
    Evidence,
    HostState,
    Suspicion,
    Uncharged,
)
from carousel.core.context import Context
from carousel.core.tasks.attempts import FRESH_FRACTION, NOT_STARTED, Host, Run, TaskQueue, Worker
from carousel.core.tasks.breaker import Breaker, Strike
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.readers import WIDE_READERS
from carousel.core.tasks.retries import Retries
from carousel.core.tasks.suspects import SUSPECT_DEATHS
from carousel.core.tasks.verdicts import (
    MOST_HOSTS_ASKED,
    CampaignState,
    Case,
    Verdict,
    campaign_state,
    host_state,
    task_verdict,
)
from carousel.core.tasks.workforce import Workforce
from carousel.protocol.worker import Ended

BREAKER_TASKS = 8  # so many tasks failing in a row trip a campaign's breaker
MAX_DEATHS = 5  # of workers, while they ran one task
MAX_OUTLASTED = 5  # workers that left before one task had finished
SUSPECT_OUTLASTED = 3  # fewer may be chance, unless a worker's whole life was too short
QUICK_PROBES = 16  # the first probes follow each other without a pause
# Pauses between probes, and bars, start at one run time and double up to these many.
MAX_PROBE_RUNS = 4
MAX_BAR_RUNS = 64
MAX_STRIKES = 1_024  # that are kept for one host
# Or, for probes, to this share of the time that the campaign has been failing. Probes then thin
# out for ever, and a cure goes unnoticed for little of the time that was lost anyway.
PROBE_AGE_FRACTION = 1 / 64
JUDGED_PAIRS = 4  # what it costs to judge one task's failures
PATIENCE_RUNS = 4  # how long a host may take to show that it works
OUTLASTED = "outlasted its worker"  # this and the next are causes that `carousel failures` shows
DIED = "its worker died"
DIED_ADVICE = (
    "{} workers have died while they ran it. A batch system may kill a whole pilot when one task "
    "takes too much memory or disk: see its log, and raise the campaign's `memory` or `scratch`"
)

Ranked = list[tuple[Worker, HostState]]


class Blame:
    def __init__(self, context: Context, queues: TaskQueues, mover: Mover) -> None:
        self._context, self._queues, self._mover = context, queues, mover
        self.workforce = Workforce(context, queues, self._ended, self._died)
        self.retries = Retries(context, queues, self.workforce)
        self._gets_no_reads: Callable[[TaskQueue], bool] = lambda queue: False
        self._uncharged: dict[int, dict[int, tuple[Uncharged, ...]]] = {}  # by campaign and task
        # By campaign and host: at least the tasks with a failure that a bar would excuse.
        self._believed: dict[int, defaultdict[str, set[int]]] = {}
        self._review_left: Iterator[None] | None = None
        self._served: set[int] = set()  # campaigns for which this step has found a worker
        self._failures: list[r.Failure] = []  # yet to be recorded
        self._judgements: list[Callable[[], None]] = []  # that follow the record of those
        self._hopeless: list[tuple[TaskQueue, int, str]] = []  # tasks to give up, and why
        self._unrecorded: set[tuple[int, int]] = set()  # tasks whose suspicion may have changed
        self._mended: list[int] = []  # campaigns, yet to be recorded
        site, unfinished = context.catalog.site, context.catalog.unfinished
        for campaign, tasks in site.suspicions.items():
            self._recheck(campaign)
            if campaign in unfinished and unfinished[campaign].active:
                self._load(queues.all[campaign], tasks)
        for campaign, trip in site.trips.items():
            if campaign in unfinished:
                self._begin_trip(queues.all[campaign], trip, 0).seeks_tasks = True

    def _load(self, queue: TaskQueue, tasks: dict[int, Suspicion]) -> None:
        queue.deaths |= {task: its.deaths for task, its in tasks.items() if its.deaths}
        for task, its in tasks.items():
            if its.failures and not queue.campaign.state_at[task]:
                self._set_uncharged(queue, task, its.failures)
                queue.suspect_at[task] = True
                if self._case(queue, task).is_out_of_tries:
                    queue.park(task)

    def _set_uncharged(self, queue: TaskQueue, task: int, failures: tuple[Uncharged, ...]) -> None:
        uncharged = self._uncharged.setdefault(queue.id, {})
        by_host = self._believed.setdefault(queue.id, defaultdict(set))
        for earlier in uncharged.get(task, ()):
            by_host[earlier.host].discard(task)
        for failure in failures:
            by_host[failure.host].add(task)
        uncharged[task] = failures
        if not failures:
            del uncharged[task]
        self._unrecorded.add((queue.id, task))

    def _evidence(self, queue: TaskQueue) -> Evidence:
        return self._context.catalog.site.evidence_of(queue.id)

    def _case(self, queue: TaskQueue, task: int) -> Case:
        failures, campaign = self._uncharged.get(queue.id, {}).get(task, ()), queue.campaign
        return Case(failures, campaign.failures_at[task], campaign.spec.retries)

    @property
    def unsettled(self) -> bool:
        """Whether `review` has something to come back to."""
        return any(
            queue.failing
            or queue.outlasting
            or queue.parked
            or queue.reserved
            or queue.breaker.accused
            or queue.breaker.at_work
            for queue in self._queues.running.values()
        )

    def advance(self, *, tasks_known: bool) -> None:
        """`tasks_known` says that the leader has queued every task that is staged."""
        self._served.clear()
        if self._failures:
            failures, self._failures = self._failures, []
            self._context.record(r.Failed(self._context.now, failures))
        judgements, self._judgements = self._judgements, []
        for judge in judgements:
            judge()
        while self._hopeless:
            queue, task, reason = self._hopeless.pop()
            self._give_up(queue, [task], reason)
        for queue in [queue for queue in self._queues.troubled.values() if queue.breaker.tripped]:
            breaker = queue.breaker
            if tasks_known and breaker.seeks_tasks:
                breaker.seeks_tasks = False
                self._queues.upset()
            has_success = self._evidence(queue).latest >= breaker.trip.trust_from
            if has_success or self.workforce.changed:
                self._judge_campaign(queue)
        if self._review_left:
            self._go_on_with_review()
        self._record_suspicions()
        self._record_trips()

    def _record_trips(self) -> None:
        catalog = self._context.catalog
        known, changes = catalog.site.trips, dict[int, BreakerTrip | None]()
        for campaign in (*known, *self._queues.troubled):
            breaker = self._queues.all[campaign].breaker if campaign in catalog.unfinished else None
            trip = breaker.trip if breaker and breaker.tripped else None
            if trip != known.get(campaign):
                changes[campaign] = trip
        if changes or self._mended:
            mended, self._mended = self._mended, []
            self._context.record(r.Suspected(self._context.now, [], changes, mended))

    def _recheck(self, campaign: int, tasks: Iterable[int] | None = None) -> None:
        """Note the tasks against which less may be held now. Deaths count while a task is open."""
        catalog = self._context.catalog
        it, known = catalog.unfinished.get(campaign), catalog.site.suspicions.get(campaign, {})
        self._unrecorded.update(
            (campaign, task)
            for task in (known if tasks is None else tasks)
            if (its := known.get(task))
            if its.failures or its.outlasted or not (it and it.active) or it.state_at[task]
        )

    def _record_suspicions(self) -> None:
        if not self._unrecorded:
            return
        known = self._context.catalog.site.suspicions
        changes = [
            (campaign, task, its)
            for campaign, task in sorted(self._unrecorded)
            if (its := self._suspicion(campaign, task)) != known.get(campaign, {}).get(task, NONE)
        ]
        self._unrecorded.clear()
        if changes:
            self._context.record(r.Suspected(self._context.now, changes))

    def _suspicion(self, number: int, task: int) -> Suspicion:
        campaign = self._context.catalog.unfinished.get(number)
        if not (campaign and campaign.active) or campaign.state_at[task]:
            return NONE
        failures = self._uncharged.get(number, {}).get(task, ())
        deaths = self._queues.all[number].deaths.get(task, 0)
        return Suspicion(failures, deaths, self.retries.outlasted(number, task))

    def review(self, *, tape_idle: bool) -> None:
        """Let probes go, and charge the failures about which there is no doubt any more."""
        now = self._context.now
        self.retries.forget_closed()
        for queue in list(self._queues.running.values()):
            if queue.breaker.accused:
                self._review_accused(queue)
            if queue.breaker.tripped:
                self._find_hosts_at_work(queue)
                self._judge_campaign(queue)
            breaker = queue.breaker
            if breaker.tripped and now >= breaker.probe_at:
                breaker.probes, breaker.probe_at = 1, now + breaker.pause_s
                most_s = max(
                    MAX_PROBE_RUNS * self._run_s(queue),
                    self._context.durations.probe_pause_s,
                    PROBE_AGE_FRACTION * (now - breaker.tripped_at),
                )
                breaker.pause_s = Backoff(0, most_s).following(breaker.pause_s)
        if not self._review_left:
            self._context.allowance.begin_phase()
            self._review_left = self._context.allowance.in_turns(self._review_tasks(tape_idle))
            self._go_on_with_review()
        self._record_suspicions()

    def _go_on_with_review(self) -> None:
        for _ in self._review_left or ():
            self._context.wake(self._context.now)
            return
        self._review_left = None

    def _review_tasks(self, tape_idle: bool) -> Iterator[float]:
        """Yield the cost of each part before it is done. Anything may have changed by then."""
        most = self._context.allowance.whole // JUDGED_PAIRS + 1
        for queue in [self._queues.all[campaign] for campaign in self._uncharged]:
            for tasks in _parts(self._uncharged.get(queue.id, ()), most):
                yield JUDGED_PAIRS * len(tasks)
                self._judge_tasks(queue, tasks, self._nothing_to_learn(queue, tape_idle))
            if not self._uncharged.get(queue.id):
                self._uncharged.pop(queue.id, None)
                self._believed.pop(queue.id, None)
            for tasks in _parts(sorted(queue.parked), JUDGED_PAIRS * most):
                yield len(tasks) / JUDGED_PAIRS
                for task in tasks:
                    if not self._case(queue, task).is_out_of_tries or queue.campaign.state_at[task]:
                        self._unpark(queue, task)
        for campaign, known in list(self._context.catalog.site.suspicions.items()):
            for tasks in _parts(known, JUDGED_PAIRS * most):
                yield len(tasks)
                self._recheck(campaign, tasks)

    def _find_hosts_at_work(self, queue: TaskQueue) -> None:
        """Find the hosts that ran a campaign as it tripped, or run it after a success there.

        The host of its latest success counts too while it only waits for the next task.
        """
        breaker, evidence, now = queue.breaker, self._evidence(queue), self._context.now
        hung_before, breaker.at_work = now - queue.patience_s(self._context.durations), set()
        for run in (run for runs in queue.runs.values() for run in runs):
            name, is_probe = run.worker.host.name, run.attempt >= breaker.trip.trust_from
            if NOT_STARTED < run.started < hung_before:
                if is_probe and not evidence.losses(name):
                    breaker.mute.add(name)
            elif not is_probe or name in evidence.successes:
                breaker.at_work.add(name)
        if (host := self.workforce.hosts.get(evidence.latest_host)) and any(
            it.usable and it.load < it.slots for it in self.workforce.able(queue, host.workers)
        ):
            breaker.at_work.add(host.name)
        breaker.at_work = {it for it in breaker.at_work - breaker.mute if not evidence.losses(it)}

    def _judge_campaign(self, queue: TaskQueue) -> None:
        """Update a tripped breaker's state, and reserve a clean host's slot for a probe."""
        breaker, evidence, workforce = queue.breaker, self._evidence(queue), self.workforce
        usable = (worker.host.name for worker in workforce.able(queue) if worker.usable)
        tripped_from = breaker.trip.trust_from
        state = campaign_state(evidence, tripped_from, breaker.at_work, usable, breaker.mute)
        if state is not breaker.state:
            breaker.state = state
            self._queues.upset()
        if state is not CampaignState.PARTLY:
            breaker.at_work.clear()
        if state is CampaignState.SOUND:
            self._end_trip(queue)

        def is_clean(worker: Worker) -> bool:
            return worker.host.name not in breaker.mute and not evidence.losses(worker.host.name)

        probed = (run.worker for runs in queue.runs.values() for run in runs)
        is_wanted = state is CampaignState.UNTRIED and not any(map(is_clean, probed))
        clean = (it for it, _ in (workforce.ranked(queue) if is_wanted else ()) if is_clean(it))
        workers = list(islice(clean, MOST_HOSTS_ASKED))
        workforce.reservations.reserve(queue, None, workers, self._context.now)

    def _begin_trip(self, queue: TaskQueue, trip: BreakerTrip, failure_s: float) -> Breaker:
        breaker = queue.breaker = Breaker(trip, tripped=True, state=CampaignState.FAILING)
        breaker.quick_probes, breaker.pause_s = QUICK_PROBES, max(self._run_s(queue), failure_s)
        breaker.probe_at = breaker.tripped_at = self._context.now
        return breaker

    def _end_trip(self, queue: TaskQueue) -> None:
        failed, probe_read = queue.breaker.failed, queue.breaker.probe_read
        self._clear(queue)
        queue.suspect[list(failed)] = True  # if they are bad files, they must not trip it again
        if probe_read is not None and queue.campaign.state_at[probe_read] == TaskState.COMMITTED:
            queue.breaker.accused = failed - {probe_read}

    def _review_accused(self, queue: TaskQueue) -> None:
        """If one succeeds, it was an outage after all. One that waits for an input is let off."""
        state, accused = queue.campaign.state_at, queue.breaker.accused
        if any(state[task] == TaskState.COMMITTED for task in accused):
            accused.clear()
        accused -= {t for t in accused if state[t] or not (queue.place_at[t] or t in queue.runs)}

    def watch_reads(self, gets_no_reads: Callable[[TaskQueue], bool]) -> None:
        """Tape counts as idle for a campaign of which this holds, though it reads for others."""
        self._gets_no_reads = gets_no_reads

    def due_at(self, *, tape_idle: bool) -> float:
        """When `review` has work that no campaign's run time is a measure for."""
        queues = self._queues
        unjudged = (queues.all[campaign] for campaign in self._uncharged)
        waiting = (queue for queue in unjudged if len(queue.parked) > len(queue.reserved))
        if any(self._nothing_to_learn(queue, tape_idle) for queue in waiting):
            return self._context.now
        return min(
            [q.breaker.probe_at for q in queues.troubled.values() if q.failing],
            default=math.inf,
        )

    def _nothing_to_learn(self, queue: TaskQueue, tape_idle: bool) -> bool:
        """Return whether no attempt runs or is due, so that no later success can tell more."""
        idle = not queue.runs and queue.id not in self._queues.waiting
        return idle and (
            tape_idle or queue.open_tasks <= len(queue.parked) or self._gets_no_reads(queue)
        )

    def reset(self, queue: TaskQueue) -> None:
        """The owner has mended the campaign: it starts with a clean sheet."""
        self._clear(queue)
        if self._evidence(queue).failures:
            self._mended.append(queue.id)
        self.retries.start_afresh(queue)

    def _clear(self, queue: TaskQueue) -> None:
        self._recheck(queue.id)
        self._believed.pop(queue.id, None)
        for task in self._uncharged.pop(queue.id, ()):
            queue.suspect_at[task] = queue.campaign.failures_at[task] > 0
            self._unpark(queue, task)
        queue.breaker = Breaker(BreakerTrip(self._context.next_id))
        for host in self.workforce.hosts.values():
            host.barred.pop(queue.id, None)
        self.workforce.recount()
        self._queues.upset()

    def forget(self, queue: TaskQueue, tasks: list[int] | None) -> None:
        """Some tasks are no longer open, or the campaign is not active. `tasks` may say which."""
        uncharged, deaths = self._uncharged.get(queue.id, {}), queue.deaths
        for task in [*uncharged, *deaths] if tasks is None else tasks:
            if queue.campaign.state_at[task] or not queue.live:
                uncharged.pop(task, None)
                deaths.pop(task, None)
                self._unrecorded.add((queue.id, task))
        if tasks is None:
            self._recheck(queue.id)

    def _run_s(self, queue: TaskQueue) -> float:
        least_s = self._context.durations.least_run_s
        return max(queue.times.typical_s or 0, least_s)

    def _ended(self, run: Run, ended: Ended) -> None:
        queue, host = run.queue, run.worker.host
        if not queue.campaign.can_win(run.task, run.attempt):
            return
        temporary = ended.exit_code in queue.campaign.spec.temporary_exit_codes
        if temporary or ended.outcome not in ("failed", "cancelled"):  # that may go on for ever
            queue.breaker.accused.discard(run.task)
            self._note_no_verdict(run)
        started = run.started != NOT_STARTED and ended.seconds > 0
        if (
            ended.outcome == "returned"
            and not (queue.external and run.worker.leaving)
            and (started or ended.cause)
            and not queue.campaign.state_at[run.task]
        ):
            self._returned(run, ended)
            return
        if ended.outcome in ("cancelled", "returned"):
            self.workforce.run_again(run)
            return
        spec = queue.campaign.spec
        gets_more = {"memory": spec.memory_growth, "time": spec.time_growth, "": 1}[
            ended.exceeded
        ] > 1
        is_failure = ended.outcome == "failed" and not temporary
        is_current = ended.revision == queue.campaign.revision and (
            queue.breaker.tripped or run.attempt >= queue.breaker.trip.trust_from
        )
        # A first limit may be too low for every task, with nothing wrong with the release.
        may_grow = gets_more and spec.retries and run.task not in queue.campaign.facts.shortfalls
        is_loss = (is_failure and is_current and not may_grow) or ended.outcome == "worker"
        self._failures.append(
            r.Failure(
                queue.id, run.task, run.attempt, ended.revision, ended.seconds, host.name,
                ended.cause or ended.outcome, ended.log_tail, ended.exceeded if gets_more else "",
                is_loss,
            )
        )  # fmt: skip
        if queue.campaign.state_at[run.task]:  # a straggler that outlasted its task's retries
            return
        if is_failure and is_loss:
            elsewhere = run.worker.state_elsewhere(queue, self._context.now)
            host_was = host_state(self._evidence(queue), host.name, elsewhere)
            self._judgements.append(partial(self._failed, run, ended, host_was))
            if not queue.place_at[run.task]:  # so that nothing queues it meanwhile
                queue.park(run.task)
        elif is_failure:
            if may_grow:
                self._context.record(r.Blamed(self._context.now, queue.id, r.pack([run.task])))
            self.workforce.run_again(run, first=bool(may_grow) or not queue.breaker.tripped)
        else:
            if is_loss:
                self._judgements.append(partial(self._strike_host, run, first=True))
            self._set_back(run, ended.cause or ended.outcome, for_input=ended.outcome == "input")

    def _note_no_verdict(self, run: Run) -> None:
        breaker, name = run.queue.breaker, run.worker.host.name
        is_awaited = breaker.tripped and name not in breaker.at_work
        if is_awaited and not self._evidence(run.queue).losses(name):
            breaker.mute.add(name)

    def _set_back(self, run: Run, cause: str, *, for_input: bool = False) -> None:
        """Once that has happened so often that the task must pause, its inputs leave the nodes
        that the worker complains of. No other worker may suit it.
        """
        queue, worker = run.queue, run.worker.presence
        files = queue.campaign.inputs(run.task) if worker.complaints else ()
        missed = self._mover.out_of_reach(files, worker)
        self.retries.after_setback(run, cause, for_input=for_input or bool(missed))
        if missed and run.task in queue.resting and not (worker.cut_off or worker.cannot_store):
            movable = [file for file in missed if not self._is_read_in_place(file)]
            self._mover.bring_within_reach(movable, worker)

    def _is_read_in_place(self, file: int) -> bool:
        """Say whether a move of the file may void an attempt."""
        readers, files = self._queues.readers, np.array([file], np.int32)
        for campaign, _, tasks in readers.of(files, WIDE_READERS) if readers else ():
            queue = self._queues.all[campaign]
            its = tasks.tolist() if len(tasks) < WIDE_READERS else queue.runs
            workers = (run.worker.presence for task in its for run in queue.runs.get(task, ()))
            missing = (self._mover.out_of_reach([file], worker) for worker in workers)
            if queue.campaign.spec.in_place and not all(missing):
                return True
        return False

    def _returned(self, run: Run, ended: Ended) -> None:
        queue, worker, seconds = run.queue, run.worker, ended.seconds
        if not worker.leaving:
            self._set_back(run, ended.cause or "it was handed back")
            return
        if not seconds or (queue.times.samples and seconds < (queue.times.typical_s or 0)):
            self.workforce.run_again(run)  # most tasks would have been cut short too
            return
        outlasted = self.retries.after_outlasting(run, seconds)
        self._unrecorded.add((queue.id, run.task))
        whole_life = seconds >= FRESH_FRACTION * (worker.deadline - worker.joined_at)
        if whole_life or outlasted >= SUSPECT_OUTLASTED:
            names = (queue.id, run.task, run.attempt, ended.revision)
            self._failures.append(r.Failure(*names, seconds, worker.host.name, OUTLASTED, ""))
            if not queue.times.samples:
                self._strike(run, seconds)
        if outlasted >= MAX_OUTLASTED:
            reason = f"{outlasted} workers left before it finished, the last after "
            self._hopeless.append((queue, run.task, reason + duration(seconds)))

    def _strike(self, run: Run, seconds: float) -> bool:
        """Count the attempt against the release. Say whether that has tripped the breaker."""
        queue, breaker, host = run.queue, run.queue.breaker, run.worker.host
        if breaker.tripped or queue.suspect_at[run.task]:
            return False
        queue.suspect_at[run.task], evidence = True, self._evidence(queue)
        # A host that failed in the last trip, or fails while others succeed, says nothing about
        # the release. The last host that is left has to be believed.
        losses = evidence.losses(host.name).values()
        is_doubted = min(losses, default=math.inf) < breaker.trip.trust_from
        has_others = queue.hosts > 1 or queue.id in host.barred
        if has_others and (is_doubted or _only_fails(evidence, host)):
            return False
        strike, hosts = Strike(run.attempt, run.serial, host.name), min(queue.hosts, 2)
        if breaker.strike(strike, evidence.latest, queue.assigned, BREAKER_TASKS, hosts):
            self._trip(queue, seconds)
        return queue.breaker.tripped

    def _failed(self, run: Run, ended: Ended, host_was: HostState) -> None:
        queue, task, host, breaker = run.queue, run.task, run.worker.host, run.queue.breaker
        spec, now = queue.campaign.spec, self._context.now
        queue.unpark(task)
        if queue.campaign.state_at[task] or not queue.live:
            return
        is_current = run.attempt >= breaker.trip.trust_from
        if breaker.tripped:
            breaker.failed.add(task)
            was_the_last = breaker.at_work == {host.name}
            breaker.at_work.discard(host.name)
            if is_current:
                age_s = 0 if run.started == NOT_STARTED else now - run.started
                breaker.note_failed_probe(max(age_s, ended.seconds))
            self.workforce.run_again(run, first=False)
            if (is_current or was_the_last) and breaker.state is not CampaignState.FAILING:
                self._judge_campaign(queue)
            return
        if not is_current:
            self.workforce.run_again(run)
            return
        is_final, first = ended.exit_code in spec.final_exit_codes, not queue.suspect_at[task]
        may_be_cured = bool(spec.retries) and not (is_final or ended.exceeded)
        is_excused = host.is_failing or queue.id in host.barred
        failure = Uncharged(
            host.name, may_be_cured, is_excused, host_was, run.attempt, now, ended.cause, is_final
        )
        failures = (*self._case(queue, task).failures, failure)
        self._set_uncharged(queue, task, failures)
        if not self._strike(run, ended.seconds):
            self._strike_host(run, first=first)
        case = self._case(queue, task)
        if case.is_out_of_tries and not queue.breaker.tripped:
            if not queue.place_at[task]:
                queue.park(task)
        elif case.failures and not case.failures[-1].is_excused:
            count = case.charged + sum(not it.is_excused for it in case.failures)
            self.retries.after_failure(run, count, ended.seconds)
        else:
            self.workforce.run_again(run, *self.retries.shun(run))

    def _trip(self, queue: TaskQueue, seconds: float) -> None:
        failed = set(self._uncharged.get(queue.id, ()))
        self._clear(queue)
        self._begin_trip(queue, queue.breaker.trip, seconds).failed = failed
        self._queues.note_trouble(queue)
        self._find_hosts_at_work(queue)
        self._judge_campaign(queue)
        self.workforce.cancel_waiting(queue)

    def _strike_host(self, run: Run, *, first: bool) -> None:
        """Bar a host that fails every task, or all of a campaign that succeeds elsewhere."""
        queue, host, evidence = run.queue, run.worker.host, self._evidence(run.queue)
        strikes = [it for it in (*host.strikes, *[run.attempt] * first) if it > host.won]
        host.strikes = strikes[-MAX_STRIKES:]
        lasting = [it for it in run.worker.runs.values() if NOT_STARTED < it.started <= run.started]
        fails_all = host.is_failing or len(strikes) >= max(MOST_LOSSES, 2 * len(lasting))
        is_telling = first or host.name not in evidence.successes  # a bad task fails on every host
        fails_this = is_telling and not any(it.queue is queue for it in lasting)
        is_bad = fails_all or (fails_this and _only_fails(evidence, host))
        if is_bad and queue.hosts > 1 and queue.id not in host.barred:
            self._bar(queue, host)

    def _bar(self, queue: TaskQueue, host: Host) -> None:
        context, run_s = self._context, self._run_s(queue)
        losses = self._evidence(queue).losses(host.name).values()
        if not host.is_failing and all(it > host.failing_from for it in losses):  # it had recovered
            host.bars.clear()
        runs = Backoff(PATIENCE_RUNS, MAX_BAR_RUNS).following(host.bars.get(queue.id, 0))
        host.failing_from, host.strikes = context.next_id, []
        host.bars[queue.id], host.barred[queue.id] = runs, (until := context.now + runs * run_s)
        context.timers.set(context.now + PATIENCE_RUNS * run_s, self._unbar, queue, host, until)
        queue.hosts -= 1
        self.workforce.recount_soon()
        uncharged, by_host = self._uncharged.get(queue.id, {}), self._believed.get(queue.id)
        for task in by_host.pop(host.name, ()) if by_host else ():
            failures = uncharged.get(task, ())
            if any(it.host == host.name and not it.is_excused for it in failures):
                uncharged[task] = tuple(
                    replace(it, is_excused=True) if it.host == host.name else it for it in failures
                )
                self._unrecorded.add((queue.id, task))

    def _unbar(self, queue: TaskQueue, host: Host, until: float) -> None:
        """A long bar ends early once no other worker is left to take the campaign's tasks."""
        context = self._context
        if host.barred.get(queue.id) != until:
            return
        if context.now < until and queue.open_tasks and queue.live and self._is_served(queue):
            again_at = min(context.now + self._run_s(queue), until)
            context.timers.set(again_at, self._unbar, queue, host, until)
        else:
            del host.barred[queue.id]
            self.workforce.recount_soon()

    def _is_served(self, queue: TaskQueue) -> bool:
        """Thousands of bars may ask in one step, and the search may pass all their hosts."""
        if queue.id not in self._served and self.workforce.serves(queue):
            self._served.add(queue.id)
        return queue.id in self._served

    def _died(self, run: Run) -> None:
        queue, task = run.queue, run.task
        if queue.external or not queue.campaign.can_win(task, run.attempt):
            self.workforce.run_again(run)
            return
        self._note_no_verdict(run)
        deaths = queue.deaths[task] = queue.deaths.get(task, 0) + 1
        self._unrecorded.add((queue.id, task))
        if deaths >= SUSPECT_DEATHS:
            names = (queue.id, task, run.attempt, queue.campaign.revision)
            seconds, advice = max(run.worker.left_at - run.started, 0), DIED_ADVICE.format(deaths)
            self._failures.append(r.Failure(*names, seconds, run.worker.host.name, DIED, advice))
        if deaths >= MAX_DEATHS:
            self._hopeless.append((queue, task, f"{deaths} workers died while they ran it"))
        else:
            self.workforce.run_again(run)

    def _unpark(self, queue: TaskQueue, task: int) -> None:
        if queue.unpark(task) and task not in queue.runs:
            self._queues.requeue(queue, task)

    def _judge_tasks(self, queue: TaskQueue, tasks: list[int], is_last_word: bool) -> None:
        uncharged = self._uncharged.get(queue.id, {})
        ranked = cache(partial(self.workforce.ranked, queue))
        charged: dict[int, tuple[Uncharged, ...]] = {}
        for task in filter(uncharged.__contains__, tasks):
            verdict = self._judge_task(queue, task, ranked, is_last_word=is_last_word)
            if verdict.uncharged != uncharged[task]:
                self._set_uncharged(queue, task, verdict.uncharged)
            if verdict.charged:
                charged[task] = verdict.charged
        self._charge(queue, charged)

    def _judge_task(
        self, queue: TaskQueue, task: int, ranked: Callable[[], Ranked], *, is_last_word: bool
    ) -> Verdict:
        """Return the task's verdict, and reserve a slot on the hosts that the verdict names."""
        if queue.campaign.state_at[task]:
            return Verdict((), ())
        now, case, workforce = self._context.now, self._case(queue, task), self.workforce
        is_overdue = case.failures[0].at < now - PATIENCE_RUNS * self._run_s(queue)
        has_met_all = len({it.host for it in case.failures}) >= max(queue.hosts, 2)
        case = case._replace(
            is_last_word=is_last_word or task in queue.breaker.accused,
            is_overdue=is_overdue or has_met_all or task in queue.reserved,
            knows_hosts=not workforce.may_lack_workers_of(queue),
        )

        def able() -> Iterator[tuple[Worker, HostState]]:
            refusers, least_s = self.retries.refusers(queue.id, task), queue.least_s.get(task, 0)
            needs = queue.grown(task)[0] if task in queue.campaign.facts.shortfalls else None
            for worker, state in ranked():
                fits = worker.lasts(least_s, now) and (not needs or worker.has(needs))
                if fits and worker.host.name not in refusers:
                    yield worker, state

        evidence = self._evidence(queue)
        verdict = task_verdict(evidence, case, lambda: ((w.host.name, its) for w, its in able()))
        if verdict.hosts and task in queue.parked:
            workers = (worker for worker, _ in able() if worker.host.name in verdict.hosts)
            workforce.reservations.reserve(queue, task, [*islice(workers, MOST_HOSTS_ASKED)], now)
        return verdict

    def _charge(self, queue: TaskQueue, charged: dict[int, tuple[Uncharged, ...]]) -> None:
        campaign = queue.campaign
        if tasks := [task for task, failures in charged.items() for _ in failures]:
            self._context.record(r.Blamed(self._context.now, queue.id, r.pack(tasks)))
        if final := {task: it for task, its in charged.items() for it in its if it.is_final}:
            self._give_up(queue, [*final], f"{[*final.values()][-1].cause}, which is final")
        if spent := [it for it in charged if campaign.failures_at[it] > campaign.spec.retries]:
            self._give_up(queue, spent, f"out of retries: {charged[spent[-1]][-1].cause}")

    def _give_up(self, queue: TaskQueue, tasks: list[int], reason: str) -> None:
        tasks = [task for task in tasks if not queue.campaign.state_at[task]]
        if tasks and queue.live:
            defer = queue.campaign.spec.out_of_retries == "defer"
            self._context.set_tasks(
                queue.id, tasks, TaskState.DEFERRED if defer else TaskState.HELD, reason
            )


def _parts(tasks: Iterable[int], most: int) -> Iterator[list[int]]:
    listed = list(tasks)
    return (listed[first : first + most] for first in range(0, len(listed), most))


def _only_fails(evidence: Evidence, host: Host) -> bool:
    """Return whether the host has lost several tasks, and another host has succeeded meanwhile."""
    losses = evidence.losses(host.name).values()
    return len(losses) >= MOST_LOSSES and evidence.latest > min(losses)
