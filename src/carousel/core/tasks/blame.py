"""Whose fault a failed attempt was: the task's, the release's or the host's.

Only the first uses a retry, and it is not known at once. A failure is charged to its task when a
later attempt of its campaign has succeeded and its host is known to work. Until then the task is
tried again only as often as it could be if every such failure were charged.

After a run of bad files there may be no later attempt. So a task that failed both before and after
the success of a scout (see recall/scouts.py) is charged too.

Bad hosts fail faster than sound ones succeed, and so can trip a campaign's breaker. That stops no
host which is running its tasks and has not failed. Afterwards the hosts that failed are doubted
until they succeed, and cannot trip it again. A task that has failed only on hosts that keep failing
is not given up. It gets an appeal: one more attempt, on a host that is known to work. If its
campaign has had no success, and it fails quickly, it is tried on a few hosts that have not failed.
Bad tasks can also make every host seem bad, so a host is blamed for one task only a few times.

What is not yet charged goes into the log too. A new leader knows nothing of the hosts, so it takes
such failures up only once their task has failed again. It keeps a campaign's breaker tripped, or it
would read for that campaign as for a healthy one.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache

import numpy as np

from carousel.backoff import Backoff
from carousel.core.buffer.moves import Mover
from carousel.core.catalog import records as r
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.suspicion import NONE, Spell, Suspicion, Uncharged
from carousel.core.context import Context
from carousel.core.tasks.attempts import (
    FRESH_FRACTION,
    NOT_STARTED,
    QUICK_FAILURE_S,
    Host,
    Run,
    TaskQueue,
)
from carousel.core.tasks.breaker import Strike
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.readers import WIDE_READERS
from carousel.core.tasks.retries import Retries
from carousel.core.tasks.suspects import SUSPECT_DEATHS
from carousel.core.tasks.workforce import MOST_HOSTS_TRIED, Workforce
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
PROBE_AGE_FRACTION = 1 / 64
PATIENCE_RUNS = 4  # how long a host may take to show that it works
OUTLASTED = "outlasted its worker"  # this and the next are causes that `carousel failures` shows
DIED = "its worker died"
DIED_ADVICE = (
    "{} workers have died while they ran it. A batch system may kill a whole pilot when one task "
    "takes too much memory or disk: see its log, and raise the campaign's `memory` or `scratch`"
)


@dataclass(slots=True)
class Doubt:
    attempt: int
    host: Host
    at: float
    cause: str
    final: bool = False  # by its exit code: if it is the task's own doing, no retry will help
    is_appeal: bool = False  # on a host that was known to work
    is_quick: bool = False
    is_weak: bool = False  # its host was failing everything, or nothing spoke for it


class Blame:
    def __init__(self, context: Context, queues: TaskQueues, mover: Mover) -> None:
        self._context, self._queues, self._mover = context, queues, mover
        self.workforce = Workforce(context, queues, self._ended, self._died)
        self._gets_no_reads: Callable[[TaskQueue], bool] = lambda queue: False
        self.doubts: dict[int, dict[int, list[Doubt]]] = {}  # by campaign, then by task
        self._failures: list[r.Failure] = []
        self._hopeless: list[tuple[TaskQueue, int, str]] = []  # tasks to give up, and why
        self.retries = Retries(context, queues)
        self._inherited: dict[int, dict[int, tuple[Uncharged, ...]]] = {}  # like `doubts`
        self._unrecorded: set[tuple[int, int]] = set()  # tasks whose suspicion may have changed
        for campaign, tasks in context.catalog.site.suspicions.items():
            self._recheck(campaign)
            if campaign in context.catalog.unfinished:
                self._inherited[campaign] = {task: its.failures for task, its in tasks.items()}
                queues.all[campaign].deaths |= {t: x.deaths for t, x in tasks.items() if x.deaths}
        for campaign, spell in context.catalog.site.spells.items():
            if campaign in context.catalog.unfinished:
                self._resume_spell(queues.all[campaign], spell)

    def _resume_spell(self, queue: TaskQueue, spell: Spell) -> None:
        if spell.scout is not None and queue.campaign.state_at[spell.scout] == TaskState.COMMITTED:
            return
        breaker = queue.breaker
        breaker.set(tripped=True, next_attempt=spell.trust_from)
        breaker.spell, breaker.quick_probes, breaker.seeks_tasks = spell, QUICK_PROBES, True
        breaker.pause_s = self._run_s(queue)
        breaker.probe_at = breaker.tripped_at = self._context.now

    @property
    def unsettled(self) -> bool:
        """Whether `review` has something to come back to."""
        live = self._queues.running.values()
        return bool(self.doubts) or any(
            queue.failing
            or queue.outlasting
            or queue.breaker.accused
            or queue.breaker.spared
            or queue.appeals
            for queue in live
        )

    def advance(self, *, tasks_known: bool) -> None:
        """`tasks_known` says that the leader has queued every task that is staged."""
        if self._failures:
            failures, self._failures = self._failures, []
            self._context.record(r.Failed(self._context.now, failures))
        while self._hopeless:
            queue, task, reason = self._hopeless.pop()
            self._give_up(queue, [task], reason)
        newcomers = self.workforce.take_newcomers()
        for queue in list(self._queues.troubled.values()):
            if tasks_known and queue.breaker.seeks_tasks:
                queue.breaker.seeks_tasks = False
                self._queues.upset()
            if newcomers and queue.breaker.tripped:
                queue.breaker.spare(newcomers)
                self._queues.upset()
            if queue.breaker.tripped and queue.breaker.won >= queue.breaker.trust_from:
                # If these were bad files, they must not trip the breaker again.
                failed, scout = list(queue.breaker.failed), queue.breaker.scout
                queue.breaker.doubted |= queue.breaker.failed_on
                self._clear(queue)
                queue.suspect[failed] = True
                if scout is not None and queue.campaign.state_at[scout] == TaskState.COMMITTED:
                    queue.breaker.accused = set(failed) - {scout}
        self._record_suspicions()
        self._record_spells()

    def _record_spells(self) -> None:
        known = self._context.catalog.site.spells
        changes = {
            campaign: spell
            for campaign in (*known, *self._queues.troubled)
            if (spell := self._spell(campaign)) != known.get(campaign)
        }
        if changes:
            self._context.record(r.Suspected(self._context.now, [], changes))

    def _spell(self, campaign: int) -> Spell | None:
        """Return what the next leader is to go on with. That is nothing while a spared host may be
        showing that the release works.
        """
        if campaign not in self._context.catalog.unfinished:
            return None
        queue = self._queues.all[campaign]
        breaker = queue.breaker
        return breaker.spell if breaker.is_failing and not (breaker.spared and queue.runs) else None

    def _recheck(self, campaign: int) -> None:
        """Note the tasks against which less may be held now. Deaths count while a task is open."""
        catalog = self._context.catalog
        it = catalog.unfinished.get(campaign)
        self._unrecorded.update(
            (campaign, task)
            for task, its in catalog.site.suspicions.get(campaign, {}).items()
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
        doubts = self.doubts.get(number, {}).get(task, ())
        failures = self._inherited.get(number, {}).get(task, ())
        failures += tuple(Uncharged(it.host.name, it.is_quick, it.is_weak) for it in doubts)
        deaths = self._queues.all[number].deaths.get(task, 0)
        return Suspicion(failures, deaths, self.retries.outlasted(number, task))

    def _revived(self, run: Run, cause: str) -> Iterator[Doubt]:
        """Take up a task's failures under earlier leaders. They are judged with this attempt's."""
        for old in self._inherited.get(run.queue.id, {}).pop(run.task, ()):
            host = self.workforce.hosts.get(old.host) or Host(old.host)
            if run.queue.id not in host.barred:
                now = self._context.now
                yield Doubt(
                    run.attempt, host, now, cause, is_quick=old.is_quick, is_weak=old.is_weak
                )

    def review(self, *, tape_idle: bool) -> None:
        """Let probes go, and charge the failures about which there is no doubt any more."""
        now = self._context.now
        self.retries.forget_closed()
        for queue in self._queues.running.values():
            breaker = queue.breaker
            if breaker.accused:
                self._review_accused(queue)
            if breaker.spared:
                breaker.spared &= self._busy_hosts(queue)
                if not breaker.spared:
                    self._queues.upset()
            breaker.invites = queue.failing and self._lacks_a_second_opinion(queue)
            if breaker.invites:
                breaker.invited_from = min(breaker.invited_from, self._context.next_id)
            if breaker.tripped and now >= breaker.probe_at:
                breaker.probes, breaker.probe_at = 1, now + breaker.pause_s
                most_s = max(
                    MAX_PROBE_RUNS * self._run_s(queue),
                    self._context.durations.probe_pause_s,
                    PROBE_AGE_FRACTION * (now - breaker.tripped_at),
                )
                breaker.pause_s = Backoff(0, most_s).following(breaker.pause_s)
        for campaign in list(self.doubts):
            queue = self._queues.all[campaign]
            self._charge(queue, final=self._nothing_to_learn(queue, tape_idle))
        for campaign in self._context.catalog.site.suspicions:
            self._recheck(campaign)
        self._record_suspicions()

    def _lacks_a_second_opinion(self, queue: TaskQueue) -> bool:
        """Idle hosts take every probe, and may be idle just because they are bad."""
        hosts = {run.worker.host.name for runs in queue.runs.values() for run in runs}
        return hosts <= queue.breaker.tried_on and self.workforce.has_untried_host(queue)

    def _busy_hosts(self, queue: TaskQueue) -> set[str]:
        """Return the hosts that hold one of its attempts, other than one that seems to hang.

        The host of its last success counts too while it is only waiting for the next.
        """
        now, won_on, pools = self._context.now, queue.breaker.won_on, self.workforce.pools
        since = now - queue.patience_s(self._context.durations)
        runs = (run for runs in queue.runs.values() for run in runs)
        hosts = {r.worker.host.name for r in runs if not NOT_STARTED < r.started < since}
        idle = (worker for name in queue.pools & pools.keys() for worker in pools[name].idle)
        if won_on and any(it.host.name == won_on and it.suits(queue, now) for it in idle):
            hosts.add(won_on)
        return hosts

    def _is_doubted(self, queue: TaskQueue, host: Host) -> bool:
        """The last host that is left has to be believed."""
        others = queue.hosts > 1 or queue.id in host.barred
        return others and host.name in queue.breaker.doubted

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
        if any(self._nothing_to_learn(queues.all[c], tape_idle) for c in self.doubts):
            return self._context.now
        return min(
            [q.breaker.probe_at for q in queues.troubled.values() if q.failing],
            default=math.inf,
        )

    def _nothing_to_learn(self, queue: TaskQueue, tape_idle: bool) -> bool:
        """The tasks themselves are then all there is to blame."""
        idle = not (queue.runs or queue.appeals) and queue.id not in self._queues.waiting
        return idle and (
            tape_idle or queue.open_tasks <= len(queue.parked) or self._gets_no_reads(queue)
        )

    def reset(self, queue: TaskQueue) -> None:
        """The owner has mended the campaign: it starts with a clean sheet."""
        self._clear(queue)
        queue.breaker.doubted.clear()
        self.retries.start_afresh(queue)

    def _clear(self, queue: TaskQueue) -> None:
        self._forgive(queue, None)
        queue.breaker.failed, queue.breaker.accused = set(), set()
        queue.breaker.set(tripped=False, next_attempt=self._context.next_id)
        for host in self.workforce.hosts.values():
            host.barred.pop(queue.id, None)
        self.workforce.recount()
        self._queues.upset()

    def forget(self, queue: TaskQueue, tasks: list[int] | None) -> None:
        """Some tasks are no longer open, or the campaign is not active. `tasks` may say which."""
        doubts, deaths = self.doubts.get(queue.id, {}), queue.deaths
        inherited = self._inherited.get(queue.id, {})
        if not queue.live:
            queue.breaker.proven.clear()
        for task in [*doubts, *deaths, *inherited] if tasks is None else tasks:
            if queue.campaign.state_at[task] or not queue.live:
                doubts.pop(task, None)
                deaths.pop(task, None)
                inherited.pop(task, None)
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
        if queue.breaker.tripped and ended.outcome != "cancelled":
            queue.breaker.tried_on.add(host.name)
        temporary = ended.exit_code in queue.campaign.spec.temporary_exit_codes
        if temporary or ended.outcome not in ("failed", "cancelled"):  # that may go on for ever
            queue.breaker.accused.discard(run.task)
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
        self._failures.append(
            r.Failure(
                queue.id, run.task, run.attempt, ended.revision, ended.seconds, host.name,
                ended.cause or ended.outcome, ended.log_tail, ended.exceeded if gets_more else "",
            )
        )  # fmt: skip
        if queue.campaign.state_at[run.task]:  # a straggler that outlasted its task's retries
            return
        if ended.outcome == "failed" and not temporary:
            if gets_more and spec.retries and run.task not in queue.campaign.facts.shortfalls:
                # A first limit may be too low for every task, with nothing wrong with the release.
                self._context.record(r.Blamed(self._context.now, queue.id, r.pack([run.task])))
                self.workforce.run_again(run)
            else:
                self._failed(run, ended)
            return
        if ended.outcome == "worker":
            self._strike_host(run, first=True)
        self._set_back(run, ended.cause or ended.outcome, for_input=ended.outcome == "input")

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
        queue, breaker = run.queue, run.queue.breaker
        if breaker.tripped or queue.suspect_at[run.task]:
            return False
        queue.suspect_at[run.task] = True
        if self._is_doubted(queue, run.worker.host):
            return False
        breaker.strike(Strike(run.attempt, run.serial, run.worker.host.name, True))
        if breaker.convicts(queue.assigned, BREAKER_TASKS, min(queue.hosts, 2)):
            self._trip(queue, seconds)
        return breaker.tripped

    def _failed(self, run: Run, ended: Ended) -> None:
        queue, task, host, breaker = run.queue, run.task, run.worker.host, run.queue.breaker
        current = ended.revision == queue.campaign.revision
        if breaker.tripped and current:
            breaker.failed.add(task)
            if breaker.spared:
                self._queues.upset()
            breaker.note_failing_host(host.name, run.attempt)
            if run.attempt >= breaker.trust_from:
                age_s = 0 if run.started == NOT_STARTED else self._context.now - run.started
                breaker.note_failed_probe(max(age_s, ended.seconds))
        if breaker.tripped or run.attempt < breaker.trust_from or not current:
            self.workforce.run_again(run, first=not breaker.tripped)
            return
        doubts = self.doubts.setdefault(queue.id, {}).setdefault(task, [])
        doubts += self._revived(run, ended.cause)
        self._unrecorded.add((queue.id, task))
        first = not queue.suspect_at[task]
        spec = queue.campaign.spec
        final = ended.exit_code in spec.final_exit_codes
        works = run.worker.works(queue, now := self._context.now)
        is_appeal = run.is_appeal and (host.name in breaker.proven or bool(breaker.won and works))
        may_be_cured = bool(spec.retries) and not (final or ended.exceeded)
        is_weak = host.breaker.is_failing or (may_be_cured and not works)
        is_quick = ended.seconds < QUICK_FAILURE_S and not ended.exceeded
        doubts.append(
            Doubt(run.attempt, host, now, ended.cause, final, is_appeal, is_quick, is_weak)
        )
        if not self._strike(run, ended.seconds):
            self._strike_host(run, first=first)
        failures = (
            len(self.doubts.get(queue.id, {}).get(task, ())) + queue.campaign.failures_at[task]
        )
        if not failures or breaker.tripped:
            self.workforce.run_again(run, *self.retries.shun(run))
        elif failures <= spec.retries and not final:
            self.retries.after_failure(run, failures, ended.seconds)
        elif not queue.place_at[task]:
            queue.park(task)

    def _trip(self, queue: TaskQueue, seconds: float) -> None:
        breaker, failed = queue.breaker, set(self.doubts.get(queue.id, ()))
        hosts = {strike.host for strike in breaker.streak}
        self._clear(queue)
        breaker.failed, breaker.quick_probes = failed, QUICK_PROBES
        breaker.set(tripped=True, next_attempt=self._context.next_id)
        breaker.failed_on, breaker.tried_on = hosts, set(hosts)
        breaker.spare(self._busy_hosts(queue))
        self._queues.note_trouble(queue)
        breaker.pause_s = max(self._run_s(queue), seconds)
        breaker.probe_at = breaker.tripped_at = self._context.now
        self.workforce.cancel_waiting(queue)

    def _strike_host(self, run: Run, *, first: bool) -> None:
        queue, host = run.queue, run.worker.host
        breaker = host.breaker
        if breaker.tripped and breaker.won >= breaker.trust_from:
            breaker.set(tripped=False, next_attempt=0)
        breaker.strike(Strike(run.attempt, run.host_serial, host.name, first))
        telling = first or host.name not in queue.breaker.proven  # a bad task fails on every host
        if len(losses := queue.breaker.losses.setdefault(host.name, {})) < BAR_TASKS and telling:
            losses.setdefault(run.task, run.attempt)
        if queue.id in host.barred:
            self._forgive(queue, host)
        elif queue.hosts > 1 and (
            breaker.tripped or breaker.convicts(host.assigned, BAR_TASKS, 1) or _only_fails(run)
        ):
            self._bar(queue, host)

    def _bar(self, queue: TaskQueue, host: Host) -> None:
        context, run_s = self._context, self._run_s(queue)
        if not host.breaker.tripped and host.name not in queue.breaker.doubted:
            host.bars.clear()
        if queue.breaker.won > min(queue.breaker.losses[host.name].values(), default=math.inf):
            queue.breaker.doubted.add(host.name)
        runs = Backoff(PATIENCE_RUNS, MAX_BAR_RUNS).following(host.bars.get(queue.id, 0))
        host.breaker.set(tripped=True, next_attempt=context.next_id)
        host.bars[queue.id], host.barred[queue.id] = runs, (until := context.now + runs * run_s)
        context.timers.set(context.now + PATIENCE_RUNS * run_s, self._unbar, queue, host, until)
        queue.hosts -= 1
        self.workforce.recount()
        self._forgive(queue, host)

    def _unbar(self, queue: TaskQueue, host: Host, until: float) -> None:
        """A long bar ends early once no other worker is left to take the campaign's tasks."""
        context = self._context
        if host.barred.get(queue.id) != until:
            return
        if context.now < until and queue.open_tasks and queue.live and self.workforce.serves(queue):
            again_at = min(context.now + self._run_s(queue), until)
            context.timers.set(again_at, self._unbar, queue, host, until)
        else:
            del host.barred[queue.id]
            self.workforce.recount()

    def _died(self, run: Run) -> None:
        queue, task = run.queue, run.task
        if queue.external or not queue.campaign.can_win(task, run.attempt):
            self.workforce.run_again(run)
            return
        if queue.breaker.tripped:
            queue.breaker.tried_on.add(run.worker.host.name)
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

    def _forgive(self, queue: TaskQueue, host: Host | None) -> None:
        """Drop the doubts about failures on one host, or on all."""
        self._recheck(queue.id)
        for task, old in (inherited := self._inherited.get(queue.id, {})).items():
            inherited[task] = tuple(it for it in old if host and it.host != host.name)
        doubts = self.doubts.get(queue.id, {})
        for task in list(doubts):
            left = [doubt for doubt in doubts[task] if host not in (None, doubt.host)]
            if len(left) < len(doubts[task]):
                if host and not queue.breaker.pardon(task):
                    continue
                doubts[task] = left
                self._unpark(queue, task)
            if not left:
                del doubts[task]
                queue.suspect_at[task] = host is not None or queue.campaign.failures_at[task] > 0

    def _unpark(self, queue: TaskQueue, task: int) -> None:
        if queue.unpark(task) and task not in queue.runs:
            self._queues.requeue(queue, task)

    def _charge(self, queue: TaskQueue, *, final: bool) -> None:
        doubts, campaign, now = self.doubts[queue.id], queue.campaign, self._context.now
        overdue = now - PATIENCE_RUNS * self._run_s(queue)
        charged: list[int] = []
        causes: dict[int, Doubt] = {}
        judges = cache(lambda: self.workforce.fit_for_appeals(queue))
        has_better = cache(lambda: any(worker.works(queue, now) for worker in judges()))

        def may_appeal(its: list[Doubt]) -> bool:
            if self._is_unproven(queue, its) and judges():
                return True
            return all(doubt.is_weak and not doubt.is_appeal for doubt in its) and has_better()

        for task, its in list(doubts.items()):
            spread = len({doubt.host for doubt in its}) > 1
            left = [
                doubt
                for doubt in its
                if not final
                and not (
                    (doubt.attempt < queue.breaker.won or task in queue.breaker.accused)
                    and (spread or doubt.attempt < doubt.host.breaker.won or doubt.at < overdue)
                )
            ]
            if campaign.state_at[task]:
                left = []
                queue.unpark(task)
            elif len(left) < len(its) and may_appeal(its):
                left = its
                if task in queue.parked and task not in queue.appeals:
                    left, queue.appeals[task] = its[:-1], None  # in place of its last attempt
            elif len(left) < len(its):
                charged += [task] * (len(its) - len(left))
                causes[task] = next((d for d in its if d.final and d not in left), its[-1])
            doubts[task] = left
            if not left:
                del doubts[task]
        if not doubts:
            del self.doubts[queue.id]
        if charged:
            self._context.record(r.Blamed(now, queue.id, r.pack(charged)))
        settled = [task for task, doubt in causes.items() if doubt.final]
        if settled:
            self._give_up(queue, settled, f"{causes[settled[-1]].cause}, which is final")
        spent = [
            task for task in causes if queue.campaign.failures_at[task] > campaign.spec.retries
        ]
        if spent:
            self._give_up(queue, spent, f"out of retries: {causes[spent[-1]].cause}")
        for task in causes.keys() - doubts.keys():  # nothing else would come back to it
            self._unpark(queue, task)

    def _is_unproven(self, queue: TaskQueue, doubts: list[Doubt]) -> bool:
        """Whether none of a task's failures was on a host that can be believed.

        With no success to go by, the command is the likelier cause, so only cheap doubts count.
        """
        breaker = queue.breaker
        are_cheap = all(doubt.is_quick and not doubt.final for doubt in doubts)
        are_cheap &= len(breaker.losses) < MOST_HOSTS_TRIED
        if not (breaker.won or (are_cheap and queue.campaign.spec.retries)):
            return False
        return all(
            not doubt.is_appeal
            and breaker.distrusts(doubt.host.name)
            and doubt.host.name != breaker.won_on
            for doubt in doubts
        )

    def _give_up(self, queue: TaskQueue, tasks: list[int], reason: str) -> None:
        tasks = [task for task in tasks if not queue.campaign.state_at[task]]
        if tasks and queue.live:
            defer = queue.campaign.spec.out_of_retries == "defer"
            self._context.set_tasks(
                queue.id, tasks, TaskState.DEFERRED if defer else TaskState.HELD, reason
            )


def _only_fails(run: Run) -> bool:
    """Whether the host of a failed attempt fails all of a campaign that succeeds elsewhere."""
    queue, others = run.queue, run.worker.runs.values()
    losses = queue.breaker.losses[run.worker.host.name]
    lasting = any(x.queue is queue and NOT_STARTED < x.started < run.started for x in others)
    return len(losses) >= BAR_TASKS and queue.breaker.won > min(losses.values()) and not lasting
