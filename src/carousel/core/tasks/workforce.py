"""The workers, and the attempts that they hold. All of it is learned again from their hellos."""

import math
from collections.abc import Callable, Iterable, Iterator
from itertools import chain

from carousel.core.catalog.suspicion import HostState
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.peers.presence import EXPIRED, UP, Presence
from carousel.core.tasks.attempts import (
    NOT_STARTED,
    Host,
    Pool,
    Run,
    TaskQueue,
    Worker,
)
from carousel.core.tasks.capacity import Census
from carousel.core.tasks.nearness import machine_of
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.reservations import Reservations
from carousel.core.tasks.verdicts import host_state
from carousel.locality import prefetch
from carousel.protocol.worker import LEASE_POOL, Cancel, Ended, Report, Result, WorkerHello

CROWD = 1_000  # workers: the waits in `Durations` that grow with their number do so by this unit


class Workforce:
    def __init__(
        self,
        context: Context,
        queues: TaskQueues,
        ended: Callable[[Run, Ended], None],
        died: Callable[[Run], None],
    ) -> None:
        """The callbacks decide what becomes of a task whose attempt ended without a result."""
        self._context, self._queues, self._ended, self._died = context, queues, ended, died
        self.pools = {name: Pool(name) for name in context.settings.pools}
        self.hosts: dict[str, Host] = {}
        self.workers_joined = 0
        self.reservations = Reservations(self.file)
        self._quiet_since: float | None = None  # the first hello, or the last that `returned`
        self.returned = 0  # workers that an earlier leader had answered
        self.changed = True  # since the queues' slots were counted
        self._counted_at, self._recount_due = -math.inf, False
        self._census: Census | None = None
        self.has_deadlines = False  # so that what a worker suits changes with time alone
        self._offers: list[tuple[Worker, list[Result]]] = []  # yet to be judged
        self._by_name: dict[str, Worker] = {}
        self._by_peer: dict[Peer, Worker] = {}
        # The campaigns of which an earlier leader may have started attempts.
        unfinished = context.catalog.unfinished.values()
        self._inherited = {it.id for it in unfinished if it.facts.spans and not it.is_download}
        campaigns = context.catalog.campaigns
        self._inherited_a_limit = any(campaigns[it].spec.max_running for it in self._inherited)

    @property
    def count(self) -> int:
        """With those that have lost their links, and have not expired."""
        return len(self._by_name)

    @property
    def crowds(self) -> int:
        return self.count // CROWD

    @property
    def look_s(self) -> float:
        """The least time between two passes over all workers, so that those take little of it."""
        return self.crowds * self._context.durations.crowd_look_s

    def awaited_until(self) -> float:
        """Return when a new leader has all the workers that may be running its staged tasks."""
        durations, earlier = self._context.durations, self._context.settings.earlier_workers
        until = self._grace_ends_at()
        if self._quiet_since is None:
            return until
        if 0 < earlier <= self.returned:
            return min(until, self._quiet_since + durations.all_back_s)
        # Those that were lost with a coordinator come later than the rest, after a gap.
        missing = earlier - self.returned if earlier else self.count
        quiet_s = durations.workers_back_s + missing // CROWD * durations.crowd_return_s
        return min(until, self._quiet_since + quiet_s)

    def _grace_ends_at(self) -> float:
        """Return when the workers that have not come to a new leader count as lost."""
        context, durations = self._context, self._context.durations
        crowds = max(context.settings.earlier_workers, self.count) // CROWD
        return context.started_at + durations.worker_grace_s + crowds * durations.crowd_return_s

    @property
    def counts_the_absent(self) -> bool:
        """Say whether some `max_running` still depends on the workers that are not back."""
        return self._inherited_a_limit and self._context.now < self._grace_ends_at()

    def knows_attempts_of(self, queue: TaskQueue) -> bool:
        """Say whether no unknown attempt could break `max_running`, or hold a second lease.

        A new leader knows that only once the grace is over. For `max_running` it will do that as
        many workers are back as there were, though that count may have been a moment old.
        """
        context = self._context
        if queue.id in self._inherited and (queue.external or queue.campaign.spec.max_running):
            all_back = 0 < context.settings.earlier_workers <= self.returned and not queue.external
            until = self.awaited_until() if all_back else self._grace_ends_at()
            if context.now < until:
                context.wake(until)
                return False
            self._inherited.remove(queue.id)
        return True

    def hello(self, peer: Peer, hello: WorkerHello) -> None:
        context, worker = self._context, self._by_name.get(hello.worker)
        if worker is None:
            host = self.hosts.setdefault(hello.host, Host(hello.host))
            pool = self.pools.setdefault(hello.pool, Pool(hello.pool))
            worker = self._by_name[hello.worker] = Worker(
                hello, host, pool, context.presences.at[peer]
            )
            pool.workers[worker.name] = worker
            pool.machines.setdefault(machine_of(host.name), {})[worker] = None
            pool.slots += worker.slots
            self.workers_joined += 1  # one that merely changes its link brings no news
            host.workers[worker] = None
            is_new = hello.is_new or hello.connection == 1
            self.returned += hello.connection > 1 and not is_new
            if not is_new or self._quiet_since is None:  # new pilots never stop coming
                self._quiet_since = context.now
        self._by_peer[peer] = worker
        worker.leaving, worker.payloads = hello.draining, {}
        if hello.seconds_left is not None:
            worker.deadline = context.now + hello.seconds_left
        worker.heard_at = context.now
        self._square(worker, hello)
        self.review(worker)

    def gone(self, peer: Peer) -> None:
        if worker := self._by_peer.pop(peer, None):
            worker.left_at = self._context.now

    def moved(self, presence: Presence) -> None:
        worker = self._by_name[presence.name]
        self.review(worker)
        if presence.state is EXPIRED:
            self._expire(worker)

    def detour(self, peer: Peer) -> None:
        worker, context = self._by_peer.get(peer), self._context
        crowd_s = self.crowds * context.durations.crowd_return_s
        if worker and not worker.presence.silent:
            worker.detour = context.now, context.now + context.durations.detour_s + crowd_s
            context.presences.extend_grace(worker.presence, crowd_s)

    def expect(self, reports: list[tuple[Peer, Report]]) -> None:
        prefetch.entries(self._by_peer, [peer for peer, _ in reports])
        tables: list[dict[int, Run]] = []
        attempts: list[int] = []
        for peer, report in reports:
            if worker := self._by_peer.get(peer):
                attempts += report.started
                for result in report.results:
                    attempts.append(result.attempt)
                tables += [worker.runs] * (len(attempts) - len(tables))
        prefetch.entries(tables, attempts)

    def report(self, peer: Peer, report: Report) -> None:
        worker = self._by_peer.get(peer)
        if worker is None:
            return
        worker.heard_at = now = self._context.now
        runs, load = worker.runs, worker.load
        if worker.presence.silent:
            self._context.presences.set_silent(worker.presence, False, now)
        for attempt in report.started:
            if run := runs.get(attempt):
                run.started = now
        if report.results:
            self._offered(worker, report.results)
        if report.ended or report.short_of_room or report.draining:
            self._troubled(worker, report)
        if widened := report.extra != worker.extra:
            worker.widen(report.extra)
        if worker.load != load or worker.pool.passed or widened:
            self.file(worker)

    def _troubled(self, worker: Worker, report: Report) -> None:
        if report.draining and not worker.leaving:
            worker.leaving = True
            self.review(worker)
        for ended in report.ended:
            if run := worker.runs.get(ended.attempt):
                self._forget(run)
                self._ended(run, ended)
        for waiting in report.short_of_room:
            if run := worker.runs.get(waiting.attempt):
                run.queue.note_short_of_room(run, waiting.size, self._context.now)
                self._queues.note_trouble(run.queue)

    def _offered(self, worker: Worker, results: list[Result]) -> None:
        self._offers.append((worker, results))
        runs, host = worker.runs, worker.host
        for result in results:
            attempt = result.attempt
            run = runs.get(attempt)
            if run is not None and run.in_slot:
                self._free_slot(run)
                times = run.queue.times
                times.samples.append(result.seconds)
                times.sample_bytes.append(run.input_bytes)
                times.unseen += 1
                times.done_bytes += run.input_bytes + 1
                if attempt > host.won:
                    host.won = attempt

    def committed(self, results: list[Result]) -> bool:
        """Say whether one of the tasks was held: an attempt from before can still win."""
        queues, was_held = self._queues.all, False
        if len(results) >= prefetch.LEAST_BATCH:
            tables = [queues[result.campaign].runs for result in results]
            prefetch.entries(tables, [result.task for result in results])
        for result in results:
            queue, task = queues[result.campaign], result.task
            for run in queue.runs.pop(task, ()):
                if run.attempt == result.attempt and not run.in_slot:
                    del run.worker.runs[run.attempt]
                elif run.attempt == result.attempt:  # offered on a connection that was replaced
                    self._forget(run)
                    self.file(run.worker)
                else:
                    self.cancel([run])
            if task in queue.tries:
                del queue.tries[task]
            if queue.held and queue.held != queue.count_held():
                self._queues.recount_held(queue)
                was_held = True
            if queue.resting and task in queue.resting:  # its worker had been given up
                queue.end_rest(task)
                self._queues.upset()
        return was_held

    def dismissed(self, results: list[Result]) -> None:
        attempts = {result.attempt for result in results}
        for worker, offered in self._offers if attempts else ():
            for result in offered:
                if result.attempt in attempts and result.attempt in worker.runs:
                    self.lose(worker.runs[result.attempt])
        self._offers.clear()

    def cancel(self, runs: list[Run], *, only_waiting: bool = False) -> None:
        by_peer: dict[Peer, list[int]] = {}
        for run in runs:
            if run.in_slot and run.worker.peer is not None:
                by_peer.setdefault(run.worker.peer, []).append(run.attempt)
        for peer, attempts in by_peer.items():
            self._context.send(peer, Cancel(attempts, only_waiting))

    def cancel_hopeless(self, queue: TaskQueue, tasks: Iterable[int]) -> None:
        """Stop the attempts that can no longer win. They no longer stand in for their tasks."""
        can_win = queue.campaign.can_win
        runs = [r for t in tasks for r in queue.runs.get(t, ()) if not can_win(t, r.attempt)]
        self.cancel(runs)
        for run in runs:
            self._unlist(run)

    def cancel_waiting(self, queue: TaskQueue) -> None:
        waiting = [
            run for runs in queue.runs.values() for run in runs if run.started == NOT_STARTED
        ]
        self.cancel(waiting, only_waiting=True)

    def add_pool(self, name: str) -> None:
        self.pools.setdefault(name, Pool(name))
        for queue in self._queues.all.existing():
            queue.use_pools(self._context.settings.pools)
        self.changed = True

    def reconfigured(self, queue: TaskQueue) -> None:
        """Attempts that have started go on as they are. The others get the new settings."""
        queue.configure(self._context.settings.pools)
        self.cancel_waiting(queue)
        for worker in self._by_name.values():
            worker.payloads.pop(queue.id, None)
        self.changed = True

    def review(self, worker: Worker) -> None:
        drained = worker.host.name in self._context.catalog.site.drained_hosts
        worker.usable = worker.presence.state is UP and not (worker.leaving or drained)
        self.recount_soon()
        self.file(worker)

    def recount(self) -> None:
        """Have the slots counted again in this step."""
        self.changed = True

    def recount_soon(self) -> None:
        """Do so now, or in a crowd of workers when the next pass over them is due."""
        if self._recount_due:
            return
        if (due_at := self._counted_at + self.look_s) <= self._context.now:
            self.changed = True
        else:
            self._recount_due = True
            self._context.timers.set(due_at, self.recount)

    def review_host(self, host: str) -> None:
        for worker in self._by_name.values():
            if worker.host.name == host:
                self.review(worker)
                if not worker.usable:
                    waiting = [run for run in worker.runs.values() if run.started == NOT_STARTED]
                    self.cancel(waiting, only_waiting=True)

    def file(self, worker: Worker) -> None:
        """List the worker in its pool by what it can take now."""
        pool, load = worker.pool, worker.load
        if pool.passed:
            pool.passed.pop(worker, None)
        if not worker.usable or load > worker.top_up_at:
            pool.idle.pop(worker, None)
            pool.spare.pop(worker, None)
        elif load < worker.slots:
            pool.idle[worker] = worker.last_peer
            if pool.spare:
                pool.spare.pop(worker, None)
        else:
            pool.idle.pop(worker, None)
            pool.spare[worker] = worker.last_peer

    def serves(self, queue: TaskQueue) -> bool:
        """Whether any worker would take the queue's tasks now, given a free slot."""
        now = self._context.now
        pools = [self.pools[name] for name in queue.pools & self.pools.keys()]
        workers = (worker for pool in pools for worker in chain(pool.idle, pool.workers.values()))
        return any(worker.usable and worker.suits(queue, now) for worker in workers)

    def may_lack_workers_of(self, queue: TaskQueue) -> bool:
        """Say whether a worker that an earlier leader had for this campaign may yet come back."""
        context, spans = self._context, queue.campaign.facts.spans
        is_inherited = bool(spans) and spans[0][0] < context.started_at
        return is_inherited and context.now < self._grace_ends_at()

    def able(self, queue: TaskQueue, workers: Iterable[Worker] | None = None) -> Iterator[Worker]:
        """Yield the workers that could run the queue's tasks, whether or not they are barred."""
        now, drained = self._context.now, self._context.catalog.site.drained_hosts
        for worker in self._by_name.values() if workers is None else workers:
            stays = not worker.leaving and worker.host.name not in drained
            if stays and worker.pool.name in queue.pools and worker.fits(queue, now):
                yield worker

    def ranked(self, queue: TaskQueue) -> list[tuple[Worker, HostState]]:
        """Return the able workers with their hosts' states. The best come first, and of those the
        workers that should soonest have a free slot.
        """
        evidence, now = self._context.catalog.site.evidence_of(queue.id), self._context.now
        rows = [
            (worker, host_state(evidence, worker.host.name, worker.state_elsewhere(queue, now)))
            for worker in self.able(queue)
        ]
        return sorted(rows, key=lambda it: (-it[1], it[0].load >= it[0].slots, -it[0].host.won))

    def recall_passed(self, pool: Pool) -> None:
        for worker in list(pool.passed):
            self.file(worker)

    def count_slots_of(self, queue: TaskQueue) -> None:
        """Work out what a new campaign can run on, among the workers as they were last counted."""
        if self._census:
            queue.slots, queue.hosts, queue.most_memory_bytes = self._census.capacity(queue)
            queue.slots = min(queue.slots, queue.max_running)

    def count_slots(self) -> None:
        """Work out what each unfinished campaign can run on."""
        self.changed, self._recount_due = False, False
        self._counted_at = self._context.now
        self._context.timers.cancel(self.recount)
        now, drained = self._context.now, self._context.catalog.site.drained_hosts
        staying = [
            w for w in self._by_name.values() if not w.leaving and w.host.name not in drained
        ]
        self.has_deadlines = any(worker.deadline < math.inf for worker in staying)
        self._census = census = Census(staying, self.hosts.values(), now)
        for queue in [queue for queue in self._queues.all.values() if not queue.campaign.ended]:
            capacity = census.capacity(queue)
            if bool(capacity.slots) != bool(queue.slots):
                self._queues.upset()
            queue.slots, queue.hosts, queue.most_memory_bytes = capacity
            queue.slots = min(queue.slots, queue.max_running)
        for pool in self.pools.values():
            self.recall_passed(pool)

    def _square(self, worker: Worker, hello: WorkerHello) -> None:
        listed = {held.attempt for held in hello.attempts}
        for attempt in sorted(worker.runs.keys() - listed):
            self.lose(worker.runs[attempt])
        hopeless, waiting = [], []
        for held in hello.attempts:
            queue = self._queues.all[held.campaign]
            run = worker.runs.get(held.attempt)
            if run is None:
                size = self._queues.input_bytes(queue, held.task)
                worker.take(held.attempt, queue, [(0, held.task, size)])
                run = worker.runs[held.attempt]
                self._queues.mark_dirty(queue)
            if held.running_s >= 0:
                run.started = self._context.now - held.running_s
            if not queue.campaign.can_win(run.task, run.attempt):
                hopeless.append(run)
                self._unlist(run)
            elif run.started == NOT_STARTED:
                waiting.append(run)
        self.cancel(hopeless)
        # It may have missed a pause, a new command or a drain, also under an earlier leader.
        self.cancel(waiting, only_waiting=True)

    def _expire(self, worker: Worker) -> None:
        for run in list(worker.runs.values()):
            running = run.in_slot and run.started != NOT_STARTED
            self._forget(run)
            if running and not worker.leaving:
                self._died(run)
            elif running:  # its batch system did not wait for it to hand the attempt back
                names = (run.attempt, run.queue.id, run.task, run.queue.campaign.revision)
                self._ended(run, Ended(*names, max(worker.left_at - run.started, 0), "returned"))
            else:
                self.run_again(run)
        del self._by_name[worker.name], worker.pool.workers[worker.name]
        del worker.pool.machines[machine := machine_of(worker.host.name)][worker]
        if not worker.pool.machines[machine]:
            del worker.pool.machines[machine]
        worker.pool.slots -= worker.slots
        worker.pool.last_left = self._context.now, worker.host.name
        if not worker.pool.workers and worker.pool.name.startswith(LEASE_POOL):
            del self.pools[worker.pool.name]
        del worker.host.workers[worker]
        if not worker.host.workers and not worker.host.failing_from:
            del self.hosts[worker.host.name]
        self.recount_soon()

    def run_again(self, run: Run, *avoid: str, first: bool = True) -> None:
        if run.task not in run.queue.runs:
            self._queues.requeue(run.queue, run.task, *avoid, first=first)

    def lose(self, run: Run) -> None:
        self._forget(run)
        self.run_again(run)

    def _free_slot(self, run: Run) -> None:
        run.in_slot = False
        run.worker.load -= 1
        run.queue.load -= 1
        run.group.attempts -= 1
        run.owner.attempts -= 1
        if run.output_bytes:
            run.group.expected_bytes -= run.output_bytes
        if run.started != NOT_STARTED:
            run.queue.times.slot_s += self._context.now - run.started
        if run.needs:
            run.worker.count(run.needs, -1)

    def _forget(self, run: Run) -> None:
        queue, task = run.queue, run.task
        if run.in_slot:
            self._free_slot(run)
        del run.worker.runs[run.attempt]
        self._unlist(run)
        if run.started != NOT_STARTED and queue.campaign.can_win(task, run.attempt):
            queue.tries[task] = max(queue.tries.get(task, 0), queue.campaign.failures_at[task]) + 1

    def _unlist(self, run: Run) -> None:
        runs, task = run.queue.runs, run.task
        if others := tuple(other for other in runs.get(task, ()) if other is not run):
            runs[task] = others
        else:
            runs.pop(task, None)
