"""Hands ready tasks to workers. Campaigns get slots in the order of `slot_shares`, and each runs
first the tasks that have pinned the buffer longest.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import islice

import numpy as np

from carousel.core.buffer.copies import SHARED_CLAIMS, Buffer
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.groups import RoomLeft
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.tasks.attempts import DEADLINE_MARGIN, NOT_STARTED, Pool, Run, TaskQueue, Worker
from carousel.core.tasks.gate import Gate
from carousel.core.tasks.nearness import Nearness
from carousel.core.tasks.overflow import Entry
from carousel.core.tasks.queues import TaskQueues, by_pool
from carousel.core.tasks.reservations import is_void
from carousel.core.tasks.retries import may_owe_pauses, pauses_anew
from carousel.core.tasks.runtimes import OVERDUE_FACTOR, RunTimes
from carousel.core.tasks.sharers import EXTRA_WAITING, Sharers
from carousel.core.tasks.slot_shares import (
    LINE_UP_S,
    SHORTLIST,
    Crowd,
    Urgency,
    own_urgency,
    rank_requests,
    urgency_in,
)
from carousel.core.tasks.suspects import set_aside
from carousel.core.tasks.verdicts import CampaignState
from carousel.core.tasks.workforce import Workforce
from carousel.locality import prefetch
from carousel.protocol import members
from carousel.protocol.arity import Arity
from carousel.protocol.worker import Assign, Attempt, Input, Payload, Resources

# Attempts wait on busy workers only while at least this many tasks for each slot of the pool are
# queued. With fewer, one could wait on one worker while another had nothing to do.
PREFETCH_BACKLOG = 1 / 8
ATTEMPT_PAIRS = 4  # what an attempt with one input costs. Each further input costs one more
ONE_INPUT = Arity()
NEWCOMERS = 16  # of a crowd: the latest campaigns, whose priority each step looks at
MAX_MOVED_ASIDE = 64  # waiting attempts, in a round: each may have fetched its inputs in vain
TURNS_PER_WORKER = 8  # among groups or owners: the parts in which its free slots are given out
MAX_RUNS_EXAMINED = 4_096  # the oldest, in one look for stragglers
DUPLICATE_FRACTION = 1 / 50  # of a campaign's running tasks may have a second attempt
TAIL_DUPLICATE_FRACTION = 1 / 4  # or so many, when nothing else is left to start
TAIL_DUPLICATES = 16  # and then at least so many


class Dispatcher:
    def __init__(
        self,
        context: Context,
        buffer: Buffer,
        queues: TaskQueues,
        workforce: Workforce,
        room_to_start: Callable[[Campaign], float],
    ) -> None:
        self._context, self._buffer = context, buffer
        self.gate = Gate(context, workforce, room_to_start)
        self._queues, self._workforce = queues, workforce
        self._nearness, self._sharers = Nearness(buffer), Sharers(context, self.gate)
        self._allowance = context.allowance
        self._last_pool: Pool | None = None  # the one that spent the last step's allowance
        self._waiting_in: dict[str, list[TaskQueue]] | None = None  # by pool, for one pass
        self._workers_seen = 0  # `workers_joined`, at the last step
        self._crowds: defaultdict[str, Crowd] = defaultdict(Crowd)

    def outputs_allowed(self, queue: TaskQueue) -> int:
        return self.gate.group_allowance(queue)

    def advance(self, room_of: Callable[[str], RoomLeft | None]) -> None:
        waiting = self._queues.waiting
        self.gate.begin_step(room_of)
        if self._workers_seen != self._workforce.workers_joined:
            self._workers_seen = self._workforce.workers_joined
            self.place_outlasting()
        self._allowance.begin_phase()
        kept = self._serve_reservations(ahead_of_others=True)
        # A task must not go to wait on a busy worker of one pool while another has a free slot.
        pools, self._waiting_in = self._pools_in_turn(), None
        for may_wait in (False, True) if len(pools) > 1 else (True,):
            for pool in pools if waiting else ():
                if not (pool.idle or pool.passed or (may_wait and pool.spare)):
                    continue
                if len(waiting) > SHORTLIST:
                    self._offer_to_crowd(pool, may_wait)
                elif queues := self._startable(pool):
                    rank_requests(queues, self._queues.requests)
                    self._offer(pool, queues, may_wait)
                if self._allowance.is_spent and not self._last_pool:
                    self._last_pool = pool
        for worker in kept + self._serve_reservations(ahead_of_others=False):
            self._workforce.file(worker)
        if self._allowance.is_spent:
            self._context.wake(self._context.now)

    def _pools_in_turn(self) -> list[Pool]:
        """One that has spent the allowance goes last, so that it cannot starve the others."""
        pools, last, self._last_pool = list(self._workforce.pools.values()), self._last_pool, None
        first = pools.index(last) + 1 if last and last in pools else 0
        return pools[first:] + pools[:first]

    def _serve_reservations(self, *, ahead_of_others: bool) -> list[Worker]:
        """Give free slots to reservations: ahead of other work, one slot of a worker at a time.

        A large task that has waited long enough has one worker emptied. Return such workers, which
        are left out of their pools' lists.
        """
        reservations, now, kept = self._workforce.reservations, self._context.now, {}
        for worker in [it for it in reservations.by_worker if it.load < it.slots and it.usable]:
            for queue, task in list(reservations.by_worker.get(worker, ())):
                has_one = any(run.is_placed and run.in_slot for run in worker.runs.values())
                if worker.load >= worker.slots or (ahead_of_others and has_one):
                    break
                if is_void(queue, task):
                    reservations.end(queue, task)
                elif self.gate.allowance(queue, worker.host.name) <= 0:
                    continue
                elif worker.has(queue.needs, worker.taken):
                    reservations.end(queue, task)
                    if task is not None and task in queue.resting:
                        self._queues.wake(queue, task)
                    elif task is not None and queue.unpark(task):
                        self._queues.requeue(queue, task)
                    self._place_on(queue, worker)
                elif queue not in kept and _has_waited(queue, task, worker, now):
                    kept[queue] = worker
                    worker.pool.idle.pop(worker, None)
                    break
        return list(kept.values())

    def _offer(
        self, pool: Pool, queues: list[TaskQueue], may_wait: bool, most: float = math.inf
    ) -> bool:
        """Give the pool's workers about so many tasks of these, at most. Say if any were taken."""
        before = self._allowance.left
        floor = max(before - ATTEMPT_PAIRS * most, 0)
        urgency = urgency_in(pool, queues, self._context.catalog.site.groups)
        for queue in queues:
            queue.begin_step()
        if pool.passed and any(queue.id not in pool.refused for queue in queues):
            self._workforce.recall_passed(pool)
        if pool.idle:
            self._serve(pool, queues, urgency, floor, ahead=False)
        if may_wait and pool.spare and (queues := self._may_wait(pool, queues, urgency)):
            self._serve(pool, queues, urgency, floor, ahead=True)
        return self._allowance.left < before

    def _offer_to_crowd(self, pool: Pool, may_wait: bool) -> None:
        """A newcomer to the crowd is first seen at the next line-up, unless it outranks all."""
        crowd, context = self._crowds[pool.name], self._context
        may_start = partial(self._may_start, pool)
        size, crowd.size = crowd.size, len(self._queues.waiting)
        more = max(crowd.size - size, 0)  # a new leader finds hundreds in each step
        newest = islice(reversed(self._queues.waiting.values()), NEWCOMERS + more)
        is_outranked = any(
            crowd.is_outranked_by(it) and it.slots and may_start(it) for it in newest
        )
        if due := context.now >= crowd.due_at or is_outranked:
            queues = [queue for queue in self._startable(pool) if queue.slots]
            rank_requests(queues, self._queues.requests)
            due_at = context.now + LINE_UP_S * len(self._queues.waiting)
            crowd.line_up(queues, urgency_in(pool, queues, context.catalog.site.groups), due_at)
        else:
            context.wake(crowd.due_at)
        # An offer ends before a line's part of the shortlist can run dry, and lose it its turn.
        while (pool.idle or pool.spare or pool.passed) and (queues := crowd.shortlist(may_start)):
            if not self._offer(pool, queues, may_wait, crowd.depth):
                break
        for queues in crowd.the_rest() if due and (pool.idle or pool.passed) else ():
            self._offer(pool, [queue for queue in queues if may_start(queue)], may_wait)

    def _may_wait(self, pool: Pool, queues: list[TaskQueue], urgency: Urgency) -> list[TaskQueue]:
        """Return those whose attempts may wait on a busy worker. If one needs a free slot, no less
        urgent one may take the next from it that way.
        """
        plain = [queue for queue in queues if not _needs_a_free_slot(pool, queue)]
        if len(plain) in (0, len(queues)):
            return plain
        now = self._context.now
        for queue in sorted(queues, key=urgency):
            if queue in plain or not (queue.slots and self._may_start(pool, queue)):
                continue
            if any(worker.suits(queue, now) for worker in pool.spare):
                return [other for other in plain if urgency(other) < urgency(queue)]
        return plain

    def _startable(self, pool: Pool) -> list[TaskQueue]:
        return [queue for queue in self._waiting_for(pool) if self._may_start(pool, queue)]

    def _waiting_for(self, pool: Pool) -> list[TaskQueue]:
        if self._waiting_in is None:
            self._waiting_in = by_pool(self._queues.waiting.values())
        return self._waiting_in[pool.name]

    def _may_start(self, pool: Pool, queue: TaskQueue) -> bool:
        is_waiting = pool.name in queue.pools and queue.id in self._queues.waiting
        return is_waiting and self.gate.allowance(queue) > 0

    def place_outlasting(self) -> None:
        """Give the tasks that have outlasted a worker to those that should stay longest."""
        pools = self._workforce.pools
        for queue in [queue for queue in self._queues.running.values() if queue.outlasting]:
            names = sorted(queue.pools & pools.keys())  # the site may no longer have them all
            workers = [worker for name in names for worker in pools[name].workers.values()]
            for task in sorted(queue.outlasting, key=queue.least_s.__getitem__):
                if not self._place(queue, task, workers):
                    break

    def _place(self, queue: TaskQueue, task: int, workers: list[Worker]) -> bool:
        now, least_s = self._context.now, queue.least_s[task]
        able = [w for w in workers if w.usable and w.suits(queue, now) and w.lasts(least_s, now)]
        queue.outlasted = not able
        if task in queue.campaign.facts.shortfalls:  # it waits on the worker for its memory
            able = [w for w in able if w.has(queue.grown(task)[0])]
        able = [w for w in able if w.load <= w.most and w.has(queue.needs, w.taken)]
        if not able or not self._may_place(queue):
            return False
        # Of those that name no deadline, one that has already stayed so long, or else the newest.
        worker = max(able, key=lambda w: (w.deadline, now - w.joined_at > least_s, w.joined_at))
        self._queues.wake(queue, task)
        queue.latest_retry_first()
        self._assign(worker, worker.last_peer, [queue], own_urgency, 1)
        self._workforce.file(worker)
        return True

    def _place_on(self, queue: TaskQueue, worker: Worker) -> None:
        """Give this worker one task, the latest retry if there is one. It is not moved later."""
        attempt = self._context.next_id
        queue.latest_retry_first()
        self._assign(worker, worker.last_peer, [queue], own_urgency, 1)
        self._workforce.file(worker)
        if run := worker.runs.get(attempt):
            run.is_placed = True

    def _may_place(self, queue: TaskQueue) -> bool:
        """Return whether an attempt may go to a chosen worker, whichever host that is on."""
        takes_any_host = queue.breaker.probes > 0 or not queue.breaker.tripped
        return takes_any_host and self.gate.allowance(queue) > 0

    def duplicate_stragglers(self, queue: TaskQueue, least_s: float) -> None:
        times, now = queue.times, self._context.now
        times.fit()
        queue.overdue = {task for task in queue.overdue if task in queue.runs}
        if queue.breaker.tripped or queue.external or not queue.campaign.may_run:
            return
        before = now - max(times.least_overdue_s, (times.typical_s or 0) + least_s)
        overdue = [
            (lateness, run.task, run)
            for run, lateness in _late(_alone_since(queue, before), times, now)
            if now - run.started > OVERDUE_FACTOR * queue.least_s.get(run.task, 0)
            if not run.worker.on_its_way(now)
        ]
        if not overdue:
            return
        most = math.ceil(DUPLICATE_FRACTION * len(queue.runs))
        if queue.open_tasks <= len(queue.runs):
            most = max(int(TAIL_DUPLICATE_FRACTION * len(queue.runs)), TAIL_DUPLICATES)
        twins = sum(len(queue.runs[t]) > 1 or queue.place_at[t] for t in queue.overdue)
        room = max(most - twins, 0)
        if len(overdue) > room:
            times.fit(eagerly=True)  # more likely, the pace has changed
        for _, task, run in sorted(overdue, reverse=True)[:room]:
            if task not in queue.overdue or queue.tries.get(task, 0) <= queue.campaign.spec.retries:
                queue.overdue.add(task)
                self._queues.requeue(queue, task, run.worker.host.name)

    def rebalance(self) -> None:
        """Take back attempts that wait on busy workers while others have free slots, or while their
        owner or another group has no slot.
        """
        parked = _of_owners_with_no_slot(self._queues.running.values())
        self._workforce.cancel(parked, only_waiting=True)
        self.place_outlasting()
        self._workforce.reservations.end_the_void()
        for queue in self._queues.waiting.values():
            queue.retry_anywhere()
        self._waiting_in = None
        for pool in self._workforce.pools.values():
            self._workforce.recall_passed(pool)
            self._make_way(pool)
        movable: dict[str, list[Run]] | None = None
        for pool in self._workforce.pools.values():
            free = sum([worker.slots - worker.load for worker in pool.idle])
            if not free or any(
                worker.suits(queue, self._context.now) and worker.has(queue.needs, worker.taken)
                for queue in filter(partial(self._may_start, pool), self._waiting_for(pool))
                for worker in pool.idle
            ):
                continue
            movable = self._movable() if movable is None else movable
            self._workforce.cancel(movable.get(pool.name, [])[:free], only_waiting=True)

    def _movable(self) -> dict[str, list[Run]]:
        """Return the attempts that wait on busy workers, by the pools that could run them."""
        found = defaultdict[str, list[Run]](list)
        workers = (it for pool in self._workforce.pools.values() for it in pool.workers.values())
        for run in (run for it in workers if it.load > it.slots for run in it.runs.values()):
            for name in run.queue.pools if _is_movable(run) else ():
                found[name].append(run)
        return found

    def _make_way(self, pool: Pool) -> None:
        """Take back the attempts that would get the next slots ahead of a group that has none."""
        now = self._context.now
        holding = {party for party, its in pool.holdings.items() if its.attempts}
        lacking = {
            queue.parties[0]: queue
            for queue in self._waiting_for(pool)
            if queue.parties[0] not in holding and queue.slots and not queue.failing
            if self._may_start(pool, queue)
        }
        in_the_way = (
            run
            for worker in (pool.workers.values() if lacking else ())
            if worker.load > worker.slots and any(worker.suits(it, now) for it in lacking.values())
            for run in worker.runs.values()
            if _is_movable(run) and _waits_for_a_slot(run)
        )
        self._workforce.cancel(list(islice(in_the_way, MAX_MOVED_ASIDE)), only_waiting=True)

    def _serve(
        self, pool: Pool, queues: list[TaskQueue], urgency: Urgency, floor: float, *, ahead: bool
    ) -> None:
        """Go round the workers, giving each its whole part of what is ready in one message, until
        the step's allowance is down to `floor`.
        """
        workers, now = pool.spare if ahead else pool.idle, self._context.now
        keep = int(PREFETCH_BACKLOG * pool.slots) if ahead else 0
        backlog = sum([queue.listed + len(queue.again) for queue in queues]) - keep
        if any(queue.bulk for queue in queues):
            backlog = math.ceil(self._allowance.whole / ATTEMPT_PAIRS)
        ids = {queue.id for queue in queues}
        choosy = any(queue.has_needs or queue.breaker.tripped for queue in queues)
        queues.sort(key=urgency)
        refusals = 0
        self._nearness.look_at(pool, queues)
        turns = self._nearness.first_turns(pool, queues, workers)
        while queues and backlog > 0 and refusals < len(workers) and self._allowance.left > floor:
            # To find its first, a dict steps over all that have left it. So take many at a time.
            if not turns:
                turns = list(islice(workers, backlog))[::-1]
                prefetch.objects(turns)
            count, worker = -(-backlog // len(turns)), turns.pop()
            peer = workers.pop(worker)
            room = (worker.most if ahead else worker.slots) - worker.load
            suited = queues
            if choosy or worker.host.barred or worker.deadline < math.inf:
                suited = [queue for queue in queues if self._takes(worker, queue, now)]
                if not any(self._takes(worker, self._queues.all[number], now) for number in ids):
                    pool.refused = pool.refused & ids if pool.passed else ids
                    pool.passed[worker] = None
                    continue
                suited.sort(key=urgency)
            count, room = count if count < room else room, room + EXTRA_WAITING * ahead
            given = self._assign(worker, peer, suited, urgency, count, room)
            backlog, refusals = backlog - given, 0 if given else refusals + 1
            self._workforce.file(worker)

    def _takes(self, worker: Worker, queue: TaskQueue, now: float) -> bool:
        is_choosy = queue.breaker.tripped and queue.breaker.state is not CampaignState.FAILING
        is_refused = is_choosy and self.gate.breaker_allowance(queue, worker.host.name) <= 0
        return not is_refused and worker.suits(queue, now)

    def _assign(
        self,
        worker: Worker,
        peer: Peer,
        queues: list[TaskQueue],
        urgency: Urgency,
        count: int,
        room: int = 0,
    ) -> int:
        """Give the worker `count` tasks, or up to `room` if the further ones share their inputs.
        Keep `queues` in order of urgency, and take out those that run dry.
        """
        attempts: list[Attempt] = []
        turn, durable_first, shared = 0, False, urgency is not own_urgency
        kept_s = math.inf  # until it has room for a more urgent task, which small ones would starve
        sharers = self._sharers
        while turn < len(queues) and not (attempts and self._allowance.is_spent):
            may_share = not turn and 0 < len(attempts) < room
            is_sharer = may_share and sharers.bring_forward(queues, worker)
            if (most := 1 if is_sharer else count - len(attempts)) <= 0:
                break
            queue = queues[turn]
            ready, breaker = queue.ready, queue.breaker
            if kept_s < math.inf and not self._ends_within(queue, kept_s):
                most = 0
            elif queue.has_needs:
                most = int(worker.has(queue.needs, worker.taken))
                if not most and turn + 1 < len(queues):
                    kept_s = min(kept_s, worker.free_in_s(queue.needs, self._context.now))
            probing = breaker.tripped and worker.host.name not in breaker.at_work
            most = most and min(most, self.gate.allowance(queue, worker.host.name))
            if shared:
                most = min(most, -(-count // TURNS_PER_WORKER))
            if most and probing and not (queue.again and queue.again[0][0] in queue.least_s):
                queue.probe_first(breaker.failed, breaker.probe_read)
            elif most and queue.again:
                queue.retry_first(worker.host.name)
            if not (most and ready):
                turn += 1
                continue
            if not probing and self._nearness.bring_forward(queue, worker, self._context.now):
                most = 1
            most = 1 if is_sharer or sharers.note_turn(queue) else most
            if given := self._within_allowance(queue, worker, most):
                attempts += given
                if kept_s < math.inf:
                    worker.fill_gap([one.attempt for one in given], self._context.now)
                durable_first |= queue.find_inputs is not None
                if probing:
                    breaker.probes = max(breaker.probes - len(given), 0)
                if worker.payloads.get(queue.id) != given[0].revision:
                    worker.payloads[queue.id] = given[0].revision
                    self._context.send_eager(peer, _payload(queue))
            else:  # a node that goes away can leave millions of ready tasks without an input
                count = len(attempts) if self._allowance.is_spent else count
            if queue.bulk or not ready:
                self._queues.settle(queue)
            if spent := not (ready or queue.again) or queue.load >= queue.max_running:
                del queues[turn]
            if len(queues) > 1 and (shared or not (turn or spent)):
                queues[turn:] = sorted(queues[turn:], key=urgency)
        if attempts:
            # Until it is durable, a step's task could yet come to mean other inputs.
            send = self._context.send if durable_first else self._context.send_eager
            send(peer, Assign(attempts))
        return len(attempts)

    def _ends_within(self, queue: TaskQueue, seconds: float) -> bool:
        """A campaign of unknown run time may try one task in a gap that is not short."""
        if (typical_s := queue.times.typical_s) is None:
            return not queue.runs and seconds > self._context.durations.stall_s
        return DEADLINE_MARGIN * typical_s <= seconds

    def _within_allowance(self, queue: TaskQueue, worker: Worker, most: int) -> list[Attempt]:
        """Do as `_attempts`, for no more tasks than the turn has time for, and charge it."""
        root, allowance = queue.campaign.root, self._allowance
        arity, tasks = root.facts.declared.arity or ONE_INPUT, queue.campaign.tasks
        if is_wide := arity.most > 1 or not queue.single:
            width = max(arity.most, len(tasks.inputs) // max(tasks.count, 1))
            most = 1 if arity.folders else min(most, max(int(allowance.left) // width, 1))
        given = self._attempts(queue, worker, most)
        allowance.spend(ATTEMPT_PAIRS * (len(given) or most))
        if is_wide:  # a bundle stands for its members until the attempt is sent
            own = arity.most if members.FIELD in root.tasks.columns else 1
            allowance.spend(sum([len(it.inputs) + own - 2 for it in given]))
        return given

    def _attempts(self, queue: TaskQueue, worker: Worker, most: int) -> list[Attempt]:
        """Take up to `most` of the queue's next tasks, all equally urgent. Some have no use for an
        attempt. One that has lost an input is queued again when that is back.
        """
        campaign, context, runs = queue.campaign, self._context, queue.runs
        stores, holder = self._buffer.stores, self._buffer.index.holder_at
        servable, least_s = self._buffer.servable_at, queue.least_s
        claims, revision = context.catalog.files.claims_at, campaign.revision
        floors = context.catalog.files.floor.data
        find_inputs, shortfalls = queue.find_inputs, campaign.facts.shortfalls
        states, failures, tries = campaign.state_at, campaign.failures_at, queue.tries
        attempts, attempt, chosen = [], context.next_id, list[Entry]()
        grown: tuple[Resources | None, float | None] = None, None
        outputs: Sequence[Input] | None = ()
        pausing = may_owe_pauses(context, queue)
        unusual = bool(least_s or queue.deaths or shortfalls or find_inputs or pausing)
        for entry in self._queues.take(queue, most):
            if states[task := entry[1]]:
                continue
            if unusual:
                worker.take(attempt - len(chosen), queue, chosen)  # a suspect may be among them
                chosen = []
                if task in least_s and not worker.lasts(least_s[task], context.now):
                    self._queues.rest(queue, task)
                    continue
                if pausing and pauses_anew(context, self._queues, queue, task):
                    continue
                if task in queue.deaths and set_aside(context, self._queues, queue, task, worker):
                    continue
            number = (tries and tries.get(task)) or failures[task]
            if task in runs:
                if len(runs[task]) > (task in queue.overdue):
                    continue
                number += runs[task][0].started != NOT_STARTED
            if unusual:
                grown = queue.grown(task) if task in shortfalls else (None, None)
                if grown[0] and not worker.has(grown[0]):
                    least_s.setdefault(task, 0)
                    self._queues.rest(queue, task)
                    continue
                if find_inputs and (outputs := find_inputs(task)) is None:
                    continue
            inputs: list[Input] = []
            for file in campaign.inputs(task):
                if not servable[file]:
                    break
                store, shared = stores[holder[file] - 1], claims[file] >= SHARED_CLAIMS
                copy = store.table.get(file)
                mirrors = self._buffer.mirrors_for(copy[0], attempt) if shared else ()
                inputs.append(
                    Input(
                        file, copy[0], store.name, copy[2], shared, "", floors[file], None, mirrors
                    )
                )
            else:
                if outputs:
                    inputs += outputs
                needs, limit_s = grown
                chosen.append(entry)
                attempts.append(
                    Attempt(attempt, queue.id, task, revision, number, inputs, "", needs, limit_s)
                )
                attempt += 1
        worker.take(attempt - len(chosen), queue, chosen)
        context.next_id = queue.last_served = attempt
        return attempts


def _has_waited(queue: TaskQueue, task: int | None, worker: Worker, now: float) -> bool:
    """Return whether a reservation is twice as old as the time that emptying the worker takes."""
    return now - queue.reserved[task].since >= 2 * worker.free_in_s(queue.needs, now)


def _needs_a_free_slot(pool: Pool, queue: TaskQueue) -> bool:
    """Say whether its tasks must not wait on a worker, where a long one may be in front of them."""
    return queue.has_needs or queue.breaker.tripped or not pool.holdings[queue.parties[1]].attempts


def _of_owners_with_no_slot(queues: Iterable[TaskQueue]) -> list[Run]:
    """Return the attempts that wait on busy workers, of the owners who have no other there."""
    runs = (run for q in queues if q.lacks_slots for runs in q.runs.values() for run in runs)
    waiting = [run for run in runs if _is_movable(run) and _waits_for_a_slot(run)]
    counts = Counter(run.owner for run in waiting)
    return [run for run in waiting if counts[run.owner] == run.owner.attempts]


def _is_movable(run: Run) -> bool:
    return run.started == NOT_STARTED and not (run.is_placed or run.task in run.queue.least_s)


def _waits_for_a_slot(run: Run) -> bool:
    earlier = (other.in_slot for other in run.worker.runs.values() if other.attempt < run.attempt)
    return run.in_slot and sum(earlier) >= run.worker.slots


def _alone_since(queue: TaskQueue, before: float) -> list[Run]:
    """Return the oldest attempts that run with no twin, up to one that started after `before`."""
    tasks, found = islice(queue.runs.values(), MAX_RUNS_EXAMINED), list[Run]()
    while some := list(islice(tasks, prefetch.GOOD_BATCH)):
        prefetch.objects(some)
        prefetch.objects([runs[0] for runs in some])
        for runs in some:
            if (run := runs[0]).started >= before:
                return found
            if len(runs) == 1 and run.in_slot and run.started != NOT_STARTED:
                found.append(run)
    return found


def _late(runs: list[Run], times: RunTimes, now: float) -> list[tuple[Run, float]]:
    """Those that are overdue, with how many times over."""
    if not runs:
        return []
    ages_s = now - np.array([run.started for run in runs])
    lateness = ages_s / times.overdue_s(np.array([run.input_bytes for run in runs], np.float64))
    return [both for both in zip(runs, lateness.tolist(), strict=True) if both[1] > 1]


def _payload(queue: TaskQueue) -> Payload:
    campaign, spec = queue.campaign, queue.campaign.spec
    reading, root = spec.outputs_of, campaign.root
    declared = root.facts.declared
    knows_arity = bool(declared.arity or root.step)
    return Payload(
        campaign=queue.id,
        revision=campaign.revision,
        name=spec.name,
        command=campaign.facts.commands[-1],
        env=spec.env,
        scope=campaign.scope,
        sent=spec.sent,
        required_outputs=spec.required_outputs,
        time_limit_s=spec.time_limit_s,
        resources=queue.needs,
        allow_empty_output=not campaign.facts.declared.needs_output,
        trace_processes=spec.trace_processes,
        keep_logs=spec.keep_logs,
        may_fail=spec.may_fail,
        in_place=spec.in_place,
        container=spec.container,
        has_temporary_codes=bool(spec.temporary_exit_codes),
        require=spec.require,
        next_round_reads=reading.files if reading and reading.is_round else [],
        has_only_own_inputs=knows_arity and not declared.arity_under(root.spec).followed,
    )
